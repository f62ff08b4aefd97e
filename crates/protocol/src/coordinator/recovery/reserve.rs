//! The [reserve](crate::reserve), while a starting leader of a job without a store waits for absent hosts.
//!
//! If the disks that are here lack a piece, their hosts' workers have the only whole state, and an operator may come only
//! after those have gone. So one host is asked to save it, and the ledger is told. That decides nothing about the job.
//! Other hosts then copy it, since that host's disk may go too.
//! A ledger that is old or empty can't name it, so `instep recover` also considers what the hosts say that they have saved.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::{ASK_EVERY, Recovery};
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::{Counting, PieceMap};
use crate::coordinator::shared::fleet::GONE;
use crate::coordinator::shared::fleet::REDIAL;
use crate::hash_archive::Descent;
use crate::job_state::JobState;
use crate::message::{CopyError, CopyId, ReserveStatus, ToHost};
use crate::reserve::Reserve;
use crate::saved::Manifest;
use crate::{HostId, Step};

/// What the job's hashes say of a reserve that none of them contradicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Sound,
    /// The members' hash of its step is no longer kept anywhere.
    Unverified,
}

impl Recovery {
    /// The hosts that are alive, and what each has said about a reserve.
    fn reserve_statuses<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (HostId, &'a ReserveStatus)> {
        let is_alive = |host: &HostId| cx.fleet.get(*host).is_some_and(|peer| cx.since(peer.heard) < GONE);
        self.answers.iter().filter(move |(host, _)| is_alive(host)).map(|(host, answer)| (*host, &answer.reserve))
    }

    /// The step of the ledger's reserve, if its disk is here.
    fn reserved_step(&self, cx: &Context) -> Option<Step> {
        let snapshot = &cx.job.reserve.as_ref()?.snapshot;
        PieceMap::of(cx, Counting::Recent).has_snapshot(snapshot).then_some(snapshot.step)
    }

    /// Asks a host for a reserve, or how far it has got. Hosts that are only dialling again are given the time for that.
    pub(super) fn ask_for_reserve(&mut self, cx: &mut Context) {
        let commit = self.chosen.clone().unwrap_or_else(|| cx.job.commit.clone());
        if commit.store.is_some() || cx.since(self.began) < REDIAL || cx.since(self.reserve_asked) < ASK_EVERY {
            return;
        }
        self.reserve_asked = cx.now;
        let saving = self.reserve_statuses(cx).find(|(_, status)| **status == ReserveStatus::Saving);
        if let Some((host, _)) = saving {
            return self.ask(cx, vec![host]);
        }
        if PieceMap::of(cx, Counting::Recent).can_rebuild(&commit) {
            return;
        }
        let able = self.reserve_statuses(cx).filter_map(|(host, status)| match status {
            ReserveStatus::Able(step) => Some((*step, Reverse(host))),
            _ => None,
        });
        let is_ours = |(step, Reverse(host)): &(Step, Reverse<HostId>)| {
            self.is_on_history(cx, &self.answers[host], &commit, Some(*step))
        };
        // A host may have kept a reserve from long ago, which must not stand in the way of a newer state.
        let saved = self.reserve_statuses(cx).filter_map(|(_, status)| match status {
            ReserveStatus::Saved(reserve) if !reserve.is_refuted_by(&cx.job) => Some(reserve.snapshot.step),
            _ => None,
        });
        let newest_saved = saved.max().max(self.reserved_step(cx));
        let best = able.filter(is_ours).max().filter(|(step, _)| Some(*step) > newest_saved);
        if let Some((_, Reverse(host))) = best {
            let id = Manifest::new_id(commit.id.generation, cx.random());
            cx.send(host, ToHost::SaveReserve(id));
            self.ask(cx, vec![host]);
        }
    }

    /// Gives the ledger's reserve its copies, if the hosts that have had the time to dial again lack a piece.
    pub(super) fn copy_reserve(&mut self, cx: &mut Context) {
        if cx.job.reserve.is_some() && cx.since(self.began) >= REDIAL {
            cx.fleet.expect_only_pings();
            self.reserve_copies.give_up_stalled(cx);
            self.reserve_copies.advance(cx, false);
            self.reserve_copies.hold_sources(cx);
        }
    }

    pub fn handle_copied(&mut self, cx: &mut Context, host: HostId, id: CopyId, error: Option<CopyError>) {
        self.reserve_copies.handle_copied(cx, host, id, error);
    }

    /// The sound reserves that the hosts have saved on the history of `commit`, whether or not a ledger names them.
    pub(super) fn hosts_reserves(&self, cx: &Context, commit: &CommitRecord) -> Vec<Reserve> {
        self.judged(cx, commit, self.own_reserves(cx, commit), Finding::Sound)
    }

    /// The reserves with this finding, with those that are spread over several disks. Only a search shows whether one is whole.
    pub(super) fn all_reserves(&self, cx: &Context, commit: &CommitRecord, finding: Finding) -> Vec<Reserve> {
        let shared = self.answers.values().filter_map(|answer| answer.shared_reserve.as_ref());
        let mut all = self.own_reserves(cx, commit);
        all.extend(shared.filter(|it| it.is_of(commit)).filter_map(|it| it.reserve.beside(commit)));
        self.judged(cx, commit, all, finding)
    }

    fn own_reserves(&self, cx: &Context, commit: &CommitRecord) -> Vec<Reserve> {
        let saved = self.answers.values().filter_map(|answer| {
            let ReserveStatus::Saved(reserve) = &answer.reserve else { return None };
            reserve.beside(commit).filter(|_| self.is_on_history(cx, answer, commit, Some(reserve.snapshot.step)))
        });
        let is_proved = |descent: &Descent| self.answers.values().any(|it| it.descents.get(descent) == Some(&true));
        let old = self.old_reserves(commit).filter(|(_, descent)| is_proved(descent));
        saved.chain(old.filter_map(|(reserve, _)| reserve.beside(commit))).collect()
    }

    fn judged(&self, cx: &Context, commit: &CommitRecord, all: Vec<Reserve>, wanted: Finding) -> Vec<Reserve> {
        // The ledger may be older than `commit`, or empty.
        let on_disks = JobState { commit: Arc::new(commit.clone()), ..JobState::default() };
        let records = [self.newest_state(cx, commit), &on_disks];
        let judge = |reserve: Reserve| {
            let archived = self.answers.values().filter_map(|it| it.archived_hashes.get(&reserve.snapshot.attempt));
            let archived = archived.flatten().copied().collect();
            let reserve = reserve.compared_with(records[0]).compared_with(records[1]).compared_with_archive(&archived);
            let objections = Vec::from_iter(records.into_iter().filter(|job| reserve.is_refuted_by(job)));
            let finding = if objections.is_empty() {
                Finding::Sound
            } else if archived.is_empty() && objections.iter().all(|job| reserve.lacks_hash_in(job)) {
                Finding::Unverified
            } else {
                return None;
            };
            (finding == wanted).then_some(reserve)
        };
        all.into_iter().filter_map(judge).collect()
    }

    /// The hosts' reserves of terms that `commit` may have forgotten, each with what would show it to be on that history.
    fn old_reserves<'a>(&'a self, commit: &'a CommitRecord) -> impl Iterator<Item = (&'a Reserve, Descent)> {
        let old = self.answers.values().filter_map(|answer| answer.old_reserve.as_ref());
        old.filter_map(|(reserve, fence)| {
            Some((reserve, Descent::new(*fence, reserve.snapshot.step, &commit.lineage)?))
        })
    }

    /// Asks the hosts' archives about reserves that no record can judge any more. Returns whether all have answered.
    pub(super) fn seek_in_archives(&mut self, cx: &mut Context, commit: &CommitRecord) -> bool {
        let on_disks = JobState { commit: Arc::new(commit.clone()), ..JobState::default() };
        let records = [self.newest_state(cx, commit), &on_disks];
        let saved = self.answers.values().filter_map(|answer| match &answer.reserve {
            ReserveStatus::Saved(reserve) => Some(reserve),
            _ => None,
        });
        let (old, descents): (Vec<&Reserve>, BTreeSet<Descent>) = self.old_reserves(commit).unzip();
        let shared = self.answers.values().filter_map(|answer| Some(&answer.shared_reserve.as_ref()?.reserve));
        let attempts = BTreeSet::from_iter(saved.chain(old).chain(shared).filter_map(|reserve| {
            let reserve = reserve.clone().compared_with(records[0]).compared_with(records[1]);
            records.iter().any(|record| reserve.lacks_hash_in(record)).then_some(reserve.snapshot.attempt)
        }));
        if !attempts.is_subset(&self.sought_hashes) || !descents.is_subset(&self.sought_descents) {
            self.sought_hashes.extend(&attempts);
            self.sought_descents.extend(&descents);
            self.ask(cx, cx.fleet.ids().collect());
        }
        self.reserve_statuses(cx).map(|(host, _)| &self.answers[&host]).all(|answer| {
            attempts.iter().all(|it| answer.archived_hashes.contains_key(it))
                && descents.iter().all(|it| answer.descents.contains_key(it))
        })
    }

    /// The newest state of this job that the hosts or the ledger have.
    pub(super) fn newest_state<'a>(&'a self, cx: &'a Context, commit: &CommitRecord) -> &'a JobState {
        let states = self.states.values().chain([&cx.job]).filter(|state| state.job == Some(commit.job));
        states.max_by_key(|state| state.attempt.index).unwrap_or(&cx.job)
    }

    /// A host's reserve that the ledger should name: one of the ledger's own history, and newer than any that it has.
    pub(super) fn due_reserve(&self, cx: &Context) -> Option<Reserve> {
        let job = &cx.job;
        let saved = self.reserve_statuses(cx).filter_map(|(host, status)| {
            let ReserveStatus::Saved(reserve) = status else { return None };
            let step = reserve.snapshot.step;
            // Any other is checked by its attempt.
            let is_old = job.commit.has_snapshot_after(step);
            let is_ours = !is_old || self.is_on_history(cx, &self.answers[&host], &job.commit, Some(step));
            reserve.for_ledger(job).filter(|_| is_ours && Some(step) > self.reserved_step(cx))
        });
        saved.max_by_key(|reserve| reserve.snapshot.step)
    }
}
