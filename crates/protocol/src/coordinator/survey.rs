//! A cold start. The ledger may be old or empty and can't know it, so the leader first asks the hosts and the store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::doubt::{self, IF_GONE};
use super::evidence::Evidence;
use super::{Action, Context};
use crate::clock::ms;
use crate::membership::Proposal;
use crate::message::{Hello, Holdings, Holdup, Query, ToHost};
use crate::record::Record;
use crate::{AttemptId, HostId, JobId, Step, Time};

/// How long after the last answer the disks of other members are waited for: when only they can know more...
const GRACE: Duration = ms(2_000);
/// ...when the store has all that was committed, and they could only spare their workers a replay...
const GRACE_WITH_STORE: Duration = ms(500);
/// ...and before anything is given up for good.
const GRACE_BEFORE_LOSS: Duration = ms(5_000);
/// Indices skipped, to get past any entries that only an absent host remembers.
const INDEX_GAP: u64 = 1 << 16;

/// Whether a host's first words show that the record lacks committed steps.
pub fn gives_away(hello: &Hello, record: &Record) -> bool {
    let beyond =
        hello.sealed.is_some_and(|(attempt, step)| attempt.index >= record.floor && step > record.committed.next());
    match record.job {
        Some(job) => hello.job == Some(job) && beyond,
        None => hello.job.is_some(),
    }
}

#[derive(Clone, Debug)]
pub struct Survey {
    query: Query,
    remembered: Option<Record>,
    evidence: Evidence,
    last_answer: Time,
    last_look: Time,
    pub holdup: Holdup,
    /// Its outcome is in a shared ledger, and has yet to be read back.
    pub is_written: bool,
}

impl Survey {
    pub fn begin(cx: &mut Context, remembered: Option<Record>) -> Self {
        let verify = cx.config.accept_data_loss;
        let query = Query { from: if verify { Step(0) } else { cx.record.committed }, verify };
        cx.send_to_all(ToHost::Survey(query));
        if cx.config.store.is_some() {
            cx.out.push_back(Action::SurveyStore(query));
        }
        let holdup = Holdup { reason: "the first host".into(), data_lost: false };
        Self {
            query,
            remembered,
            evidence: Evidence { from: query.from, ..Evidence::default() },
            last_answer: cx.now,
            last_look: Time::ZERO,
            holdup,
            is_written: false,
        }
    }

    pub fn ask(&mut self, cx: &mut Context, host: HostId) {
        cx.send(host, ToHost::Survey(self.query));
    }

    pub fn hear(&mut self, now: Time, host: HostId, holdings: Holdings) {
        self.evidence.answers.insert(host, holdings);
        self.last_answer = now;
    }

    pub fn hear_store(&mut self, query: Query, holdings: Holdings) {
        if query == self.query {
            self.evidence.store = Some(holdings);
        }
    }

    /// The record to go on from, once it is known.
    pub fn conclude(&mut self, cx: &mut Context) -> Option<Record> {
        if cx.since(self.last_look) < ms(25) {
            return None;
        }
        self.last_look = cx.now;
        let mut record = self.settle(cx).map_err(|holdup| self.holdup = holdup).ok()?;
        if record.committed != cx.record.committed {
            cx.note(format!(
                "the ledger ended at step {}; going on after step {}",
                cx.record.committed, record.committed
            ));
        }
        let seen = self.evidence.all().flat_map(|held| {
            let seals = held.seals.iter().map(|seal| seal.attempt.index);
            seals.chain(held.manifests.iter().map(|manifest| manifest.index))
        });
        let index = seen.chain([record.head.index, cx.record.head.index]).max().unwrap_or(0).saturating_add(INDEX_GAP);
        if record.floor == u64::MAX {
            record.floor = index;
        }
        (record.head, record.surveyed) = (AttemptId { index, hash: cx.random() }, cx.record.head);
        let Record { term, leader, configured, limits, .. } = &cx.record;
        if record.configured != *configured {
            (record.configured, record.limits) = (*configured, *limits);
        }
        (record.term, record.leader, record.in_doubt) = (record.term.next().max(*term), leader.clone(), false);
        record.listeners.clear();
        // The store may be another than the one that took the snapshot, or a bare mount point. A new one mends that.
        if let (Some(store), Some(snapshot)) = (&self.evidence.store, &mut record.snapshot)
            && store.manifests.iter().all(|manifest| manifest.id != snapshot.id)
        {
            Arc::make_mut(snapshot).stored = false;
        }

        let gone = record.membership.workers().filter(|worker| cx.fleet.get(worker.host).is_none()).collect();
        let reason = "they were gone when the leader started".into();
        let proposal = Proposal { changes: record.epoch(), leave: gone, reason, ..Proposal::default() };
        record.open((!proposal.is_empty()).then_some(&proposal), None);
        // A job that was stopped and is started again goes on.
        record.stopped &= !record.membership.is_empty();
        Some(record)
    }

    fn settle(&self, cx: &Context) -> Result<Record, Holdup> {
        let waiting = |reason: &str| Err(Holdup { reason: reason.into(), data_lost: false });
        if cx.config.store.is_some() && self.evidence.store.is_none() {
            return waiting("the store, to say what it holds");
        }
        if self.evidence.answers.is_empty() {
            return waiting("the first host");
        }
        let quiet = cx.since(self.last_answer);
        let unanswered = cx
            .fleet
            .iter()
            .any(|peer| !self.evidence.answers.contains_key(&peer.info().id) && cx.since(peer.heard) < GRACE);
        if unanswered {
            return waiting("hosts, to say what they hold");
        }

        let known = self.newest_record(cx);
        let saved = self.evidence.manifests(None, known.floor).next().map(|manifest| manifest.job);
        let sealed =
            self.evidence.all().flat_map(|held| &held.seals).max_by_key(|seal| seal.attempt).map(|seal| seal.job);
        let Some(job) = known.job.or(saved).or(sealed) else {
            return Ok(known);
        };
        let restored = self.evidence.restore(cx, known.clone(), job);
        // A veteran can save its state anew. A newcomer may be the very one that lacks a piece.
        let alive = |record: &Record| {
            let mut veterans = record.membership.workers().filter(|worker| !record.newcomers.contains(worker));
            veterans.any(|worker| self.evidence.answers.contains_key(&worker.host))
        };
        if cx.config.accept_data_loss
            && !restored.as_ref().is_ok_and(|(record, _)| alive(record) || self.evidence.can_rebuild(record))
        {
            let patient = !cx.config.embedded && quiet < GRACE_BEFORE_LOSS;
            return if patient {
                waiting("more hosts, before steps are given up")
            } else {
                Ok(self.evidence.go_back(restored.map_or(known, |(record, _)| record), job))
            };
        }

        // Only the ledger's own members are known to be the last ones; past its end, there may be any number more.
        let (record, unsettled) = restored?;
        if let Some(reason) = unsettled.or_else(|| self.doubt(cx, &known, &record, job)) {
            return match cx.config.accept_data_loss {
                false => Err(self.unsure(reason, job)),
                true if !cx.config.embedded && quiet < GRACE_BEFORE_LOSS => {
                    waiting("more hosts, before steps are given up")
                }
                true => Ok(Record { floor: u64::MAX, ..record }),
            };
        }
        let found: BTreeSet<u32> = self
            .evidence
            .answers
            .iter()
            .filter(|(_, held)| !held.manifests.is_empty())
            .map(|(host, _)| host.disk)
            .collect();
        let all_found = !known.membership.is_empty()
            && known.membership.crews.iter().all(|crew| found.contains(&crew.host.id.disk));
        let sure = cx.config.embedded || (all_found && record.epoch() == known.epoch());
        if !sure && quiet < if self.evidence.store_vouches(job) { GRACE_WITH_STORE } else { GRACE } {
            return waiting("more hosts, to say what they hold");
        }
        Ok(record)
    }

    /// A doubt is no loss, unless all that is left of the log is a store that was known to lack its end.
    fn unsure(&self, reason: String, job: JobId) -> Holdup {
        Holdup {
            reason,
            data_lost: self.evidence.store_trailed(job)
                && self.evidence.answers.values().all(|held| held.seals.is_empty()),
        }
    }

    /// Once the ledger is seen to have gone back, it may have lost more than the disks here show.
    fn doubt(&self, cx: &Context, known: &Record, restored: &Record, job: JobId) -> Option<String> {
        let vouched = self.evidence.store_vouches(job) || (cx.config.embedded && !self.evidence.store_trailed(job));
        let all: Vec<&Holdings> = self.evidence.all().collect();
        if vouched || !doubt::has_gone_back(&cx.record, known, &all, job) {
            return None;
        }
        let disks = doubt::last_members(known, &all, job);
        let away = disks.iter().filter(|disk| self.evidence.answers.keys().all(|host| host.disk != **disk)).count();
        (away > 0).then(|| {
            let (all, step) = (disks.len(), restored.committed);
            format!(
                "{away} of the last {all} member hosts: the ledger has gone back, and they may have steps after {step}. \
                 {IF_GONE}"
            )
        })
    }

    /// The ledger's record, unless someone remembers a newer one.
    fn newest_record(&self, cx: &Context) -> Record {
        let ledger = &cx.record;
        let others = self.evidence.all().filter_map(|held| held.record.as_ref()).chain(&self.remembered);
        let ours = others
            .filter(|record| ledger.job.is_none_or(|job| record.job == Some(job)) && record.head.index >= ledger.floor);
        // Steps count before indices, which a survey on a ledger that had gone back may have run far ahead.
        let age = |record: &&Record| (record.floor, record.committed, record.attempt.index, record.head.index);
        ours.chain([ledger]).max_by_key(age).unwrap_or(ledger).clone()
    }
}
