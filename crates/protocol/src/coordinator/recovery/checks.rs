//! The checks that no other leader is committing steps, and that none has committed any beyond the chosen record.

use super::Recovery;
use super::agreed::ALIVE;
use super::plan::{IF_GONE, IF_NEW, wait};
use crate::commit::{CommitRecord, store_name};
use crate::coordinator::Context;
use crate::coordinator::durability::store::scan::{Listing, StoreScan};
use crate::coordinator::shared::fleet::{GONE, VANISHED};
use crate::coordinator::shared::quorum;
use crate::coordinator::shared::quorum::Heard;
use crate::message::{Awaited, Holdup, Inventory, Promise};
use crate::piece::Owner;
use crate::{HostId, JobId, Step, Term, fork};

impl Recovery {
    /// A leader that our ledger knows is deposed already. Any other may be alive, and a stray run must not end its job.
    pub(super) fn check_last_leader(
        &self,
        cx: &Context,
        commit: &CommitRecord,
        listing: &Listing,
    ) -> Result<(), Holdup> {
        // Records that can't be read may have a live leader too, and the newest that is known is the best guess at it.
        let stored = listing.record.as_deref().or(listing.highest.map(|_| commit));
        let Some(stored) = stored.filter(|stored| stored.id.generation >= commit.id.generation) else {
            return Ok(());
        };
        let nonce = stored.ballot().nonce;
        let fenced = cx.job.commit.lineage.fences().map(|fence| fence.ballot.nonce);
        let is_known = cx.job.claims.iter().copied().chain(fenced).any(|known| known == nonce);
        // A leader puts no further record until its ledger has the last. So ours is a copy if it lacks more than one.
        let is_fence = stored.id.sequence == stored.lineage.current().sequence;
        let is_in_step = is_fence || stored.id.sequence <= cx.job.commit.id.sequence.saturating_add(1);
        let is_deposed = (is_known && is_in_step) || cx.last_fence == Some(nonce) || fork::is_first_record(stored);
        if is_deposed || listing.unchanged_for >= cx.config.takeover_wait {
            return Ok(());
        }
        wait(
            Awaited::OtherLeader,
            format!(
                "another leader to stop: the store is in use by a run with another ledger (at step {}). This one takes \
             over once the store has stood still for {:.0?}",
                stored.step, cx.config.takeover_wait
            ),
        )
    }

    /// The newest step that the names in the store's log show to be committed, of the history that `commit` may be behind.
    ///
    /// The log is listed only if the ledger is lost or old, or none of the job's hosts is here. So an ordinary takeover
    /// waits for no listing. What a listing has shown still counts when a host arrives, since its disk may be old.
    pub(super) fn find_step_in_log(&self, cx: &mut Context, commit: &CommitRecord) -> Result<Option<Step>, Holdup> {
        let has_witness = self.is_trusted || self.answers.values().any(|answer| answer.job == Some(commit.job));
        let needs_listing = is_ledger_old(cx, commit) || !has_witness;
        let Some(scan) = self.scan.as_ref().filter(|scan| needs_listing || scan.committed_by_name.is_some()) else {
            return Ok(None);
        };
        scan.list_objects(cx);
        let Some(committed) = &scan.committed_by_name else {
            return wait(Awaited::Answers, format!("the store {}, to list its log", store_name(&scan.url)));
        };
        let still_counts = |owner: &Owner| owner.job == commit.job && owner.generation >= commit.last_loss;
        Ok(committed.iter().filter(|(owner, _)| still_counts(owner)).map(|(_, step)| *step).max())
    }

    /// Whether `commit` has closed one store, and the new one is just as the move left it. A later term that had committed steps
    /// there would have left objects of its own, and a store that was emptied since would lack the copied ones.
    pub(super) fn is_between_stores(&self, cx: &mut Context, commit: &CommitRecord) -> bool {
        // A move from no store has earlier witnesses: see `CommitRecord::announces_store`.
        let has_closed_a_store = commit.is_closing && commit.quorums.earlier.is_empty() && commit.snapshot.is_some();
        let is_new_store = |scan: &&StoreScan| has_closed_a_store && Some(store_name(&scan.url)) == commit.store;
        let Some(scan) = self.scan.as_ref().filter(is_new_store) else { return false };
        scan.list_objects(cx);
        let is_later = |owner: Owner| owner.job == commit.job && owner.generation >= commit.id.generation;
        commit.needed().all(|location| location.is_listed(&scan.objects))
            && !scan.objects.keys().any(|object| is_later(object.owner))
    }

    /// Our term must be above every one that anybody has heard of.
    pub(super) fn outbid(&mut self, cx: &mut Context, job: JobId) -> Result<(), Holdup> {
        let rivals = self.answers.values().filter(|it| it.promised != self.ballot && it.job.is_none_or(|it| it == job));
        let fenced = self.sightings.of(job).map(|sighting| sighting.record.id.term);
        let highest = rivals.map(|answer| answer.promised.term).chain(fenced).max().unwrap_or(Term(0));
        if highest < self.ballot.term {
            return Ok(());
        }
        self.raise_term(cx, highest);
        wait(Awaited::Answers, "the hosts, to answer a new term")
    }

    fn promises(&self, job: JobId) -> impl Iterator<Item = (HostId, &Inventory)> {
        let ours = move |answer: &Inventory| self.is_promised(answer) && answer.job.is_none_or(|it| it == job);
        self.answers.iter().filter(move |(_, answer)| ours(answer)).map(|(host, answer)| (*host, answer))
    }

    pub(super) fn check_quorum(&self, cx: &Context, commit: &CommitRecord) -> Result<(), Holdup> {
        let has_later_pieces = self.newest_later_piece(commit.job) > Some(cx.job.agreed.next());
        let is_ledger_newest = cx.job.commit.id == commit.id
            && !has_later_pieces
            && self.states.keys().all(|attempt| attempt.index <= cx.job.attempt.index);
        // A witness that has lost its record can't say that there is no later one, so it counts as away.
        let has_forgotten =
            |host: HostId, answer: &Inventory| answer.job.is_none() && commit.quorums.all_name(host.disk);
        let promises = || self.promises(commit.job).filter(|(host, answer)| !has_forgotten(*host, answer));
        let uninterrupted = promises().filter(|(_, answer)| answer.has_followed);
        let synced = promises().filter(|(_, answer)| answer.promise == Promise::Synced);
        let heard = Heard {
            is_ledger_behind: !is_ledger_newest,
            synced: synced.map(|(host, _)| host.disk).collect(),
            promised: promises().map(|(host, _)| host.disk).collect(),
            uninterrupted: uninterrupted.map(|(host, _)| host.disk).collect(),
        };
        for set in commit.quorums.sets() {
            let needed = quorum::shortfall(set, cx.config.copies, &heard);
            if needed == 0 {
                continue;
            }
            // A member that died without closing its link stays in the fleet, and so does its answer.
            let is_alive = |host: HostId| cx.fleet.get(host).is_some_and(|peer| cx.since(peer.heard) < GONE);
            let present = promises().filter(|(host, _)| set.contains(&host.disk) && is_alive(*host)).count();
            if present > 0 && set.is_disjoint(&heard.synced) {
                return wait(Awaited::Disk, "a disk that works: none of the last hosts that are here can write");
            }
            let why = if commit.store.is_some() { "the store lacks the newest commit record, and " } else { "" };
            let forgetful = self.promises(commit.job).find(|(host, answer)| has_forgotten(*host, answer));
            let uncounted = forgetful.map_or(String::new(), |(host, _)| {
                format!(", and {} doesn't count, since it has lost its commit record", cx.fleet.name(host))
            });
            let reason = format!(
                "{needed} more of the last {} hosts, with their disks: {why}they may have steps after {}{uncounted}. \
                 {IF_GONE}",
                set.len(),
                commit.step,
            );
            let are_all_lost = present == 0 && !self.answers.is_empty() && commit.snapshot.is_some();
            return Err(Holdup {
                awaited: Awaited::LastHosts { needed, of: set.len() },
                reason,
                data_lost: are_all_lost,
            });
        }
        self.check_pieces_are_known(cx, commit)
    }

    /// A quorum of old disks doesn't outweigh pieces of steps that nobody in sight has heard of.
    fn check_pieces_are_known(&self, cx: &Context, commit: &CommitRecord) -> Result<(), Holdup> {
        let known = self.states.values().map(|state| state.agreed).fold(cx.job.agreed.max(commit.step), Ord::max);
        let Some(step) = self.newest_later_piece(commit.job).filter(|step| *step > known.next()) else { return Ok(()) };
        let holder = self.answers.iter().find(|(_, answer)| {
            [answer.last_piece_without_record, answer.last_piece_with_given_up].contains(&Some(step))
        });
        wait(
            Awaited::LaterRecord,
            format!(
                "more of the last hosts, with their disks: {} has lost its commit record, and has pieces of steps after \
             {known}. {IF_GONE}",
                holder.map_or("a host that was here".into(), |(host, _)| cx.fleet.name(*host))
            ),
        )
    }

    /// A record from before the first witnesses has no quorum. But a connected host that holds the job may know more.
    /// A member that has vanished keeps its link, and counts no more than a host whose link is closed.
    pub(super) fn check_holders_answered(&self, cx: &Context, job: JobId) -> Result<(), Holdup> {
        let mut holders = cx.fleet.iter().filter(|peer| peer.hello.job == Some(job) && cx.since(peer.heard) < VANISHED);
        match holders.find(|peer| !self.answers.contains_key(&peer.info().id)) {
            Some(peer) => {
                wait(Awaited::Inventory, format!("host {}, to say which steps it holds. {IF_GONE}", peer.info().name))
            }
            None => Ok(()),
        }
    }

    /// An operator gives up only what is away. A host that is here and has not promised may be committing steps.
    pub(super) fn check_all_have_promised(&self, cx: &Context, job: JobId) -> Result<(), Holdup> {
        let is_alive = |host: HostId| cx.fleet.get(host).is_some_and(|peer| cx.since(peer.heard) < ALIVE);
        let mut ours = self.answers.iter().filter(|(host, answer)| answer.job == Some(job) && is_alive(**host));
        match ours.find(|(_, answer)| !self.is_promised(answer)) {
            Some((host, answer)) if answer.promised != self.ballot => wait(
                Awaited::OtherLeader,
                format!("another leader to stop: {} follows one on another ledger", cx.fleet.name(*host)),
            ),
            Some((host, _)) => {
                wait(Awaited::Disk, format!("the disk of {}, to take its promise", cx.fleet.name(*host)))
            }
            None => Ok(()),
        }
    }
}

/// Whether the store lacks a record that a witness has. One that is only damaged still fills its number.
pub fn is_rolled_back(commit: &CommitRecord, listing: &Listing) -> bool {
    let stored = listing.record.as_ref().map(|record| record.id);
    let is_damaged = listing.highest == Some(commit.id.sequence) && stored.map(|id| id.sequence) < listing.highest;
    stored != Some(commit.id) && !is_damaged
}

pub fn check_newest_readable(commit: &CommitRecord, listing: &Listing) -> Result<(), Holdup> {
    let readable = listing.record.as_ref().map(|record| record.id.sequence);
    match listing.highest.filter(|highest| Some(*highest) > readable && *highest > commit.id.sequence) {
        None => Ok(()),
        Some(highest) => Err(Holdup {
            awaited: Awaited::DamagedRecord,
            reason: format!(
                "a host or a ledger that has commit record {highest}: it is damaged in the store, and may have steps \
                 after {}. {IF_GONE}",
                commit.step
            ),
            data_lost: true,
        }),
    }
}

/// Whether the ledger was lost or restored. A sound one may lack the store's newest record, but not two.
pub fn is_ledger_old(cx: &Context, commit: &CommitRecord) -> bool {
    cx.job.job.is_none() || cx.job.commit.id.sequence.saturating_add(1) < commit.id.sequence
}

/// A store may lose its newest records and keep the log of their steps.
pub fn check_no_record_is_lost(commit: &CommitRecord, step_in_log: Option<Step>) -> Result<(), Holdup> {
    let Some(step) = step_in_log.filter(|step| *step > commit.step) else { return Ok(()) };
    wait(
        Awaited::LostRecord,
        format!(
            "a host or a ledger that has the newest commit record: the store has lost it, and its log shows that steps {} \
         to {step} were committed. {IF_GONE}",
            commit.step.next()
        ),
    )
}

/// A record's name doesn't say whose it is. So a store is fenced only once a record of this job has been read there.
pub fn check_some_record_readable(listing: &Listing) -> Result<(), Holdup> {
    if listing.highest.is_none() || listing.record.is_some() {
        return Ok(());
    }
    wait(
        Awaited::AnyRecord,
        "a commit record that can be read: all in the store are damaged, so it may be another job's store by now. If it \
         is this job's, run `instep recover`",
    )
}

/// A record from before the first host names nobody to ask, and is also what a backup from just after `instep init` has.
/// So without a store it is believed only by a process that has been following the job, or while that command still runs.
pub fn check_job_is_new(cx: &Context, commit: &CommitRecord) -> Result<(), Holdup> {
    let is_being_created = cx.decisions.current().is_some_and(|it| it.id == commit.job.0) && !cx.has_lost_track;
    if commit.store.is_some() || commit.has_had_hosts() || is_being_created || cx.has_seen_job_led || cx.config.embedded
    {
        return Ok(());
    }
    wait(
        Awaited::UnknownHosts,
        format!(
            "hosts that have taken part in the job: the ledger knows of none, but it may be a backup from before they \
         committed steps. {IF_NEW}"
        ),
    )
}
