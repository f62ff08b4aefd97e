//! A cold start. The ledger may be old or empty and can't know it, so the leader first asks the hosts and the store.
//!
//! Every host saves a step's seal before it votes, and a seal names the attempt that was committed before it. So the
//! newest seal proves every earlier step. Its own step may have been reported if it is fully logged, and is then
//! committed; it is sound either way, since nothing is sealed unless every member closed with the same tensors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::doubt::{self, IF_GONE};
use super::{Action, Context};
use crate::clock::ms;
use crate::membership::{Membership, Proposal};
use crate::message::{Hello, Holdings, Holdup, Query, ToHost};
use crate::piece::PieceKey;
use crate::record::Record;
use crate::saved::{Commit, Manifest, Shard};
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
    answers: BTreeMap<HostId, Holdings>,
    store: Option<Holdings>,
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
            answers: BTreeMap::new(),
            store: None,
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
        self.answers.insert(host, holdings);
        self.last_answer = now;
    }

    pub fn hear_store(&mut self, query: Query, holdings: Holdings) {
        if query == self.query {
            self.store = Some(holdings);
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
        let seen = self.all().flat_map(|held| {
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
        if let (Some(store), Some(snapshot)) = (&self.store, &mut record.snapshot)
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

    fn all(&self) -> impl Iterator<Item = &Holdings> {
        self.answers.values().chain(&self.store)
    }

    fn has(&self, piece: PieceKey) -> bool {
        self.all().any(|held| held.pieces.contains(&piece))
    }

    fn is_logged(&self, commit: &Commit) -> bool {
        commit.shards().all(|shard| self.has(shard.key))
    }

    /// The store, unless it is one that has never seen this job.
    fn store_of(&self, job: JobId) -> Option<&Holdings> {
        self.store.as_ref().filter(|store| store.manifests.iter().any(|manifest| manifest.job == job))
    }

    /// Whether the job's commits did not wait for the store, so that it proves steps but not that there are no more.
    fn store_trailed(&self, job: JobId) -> bool {
        let manifests = self.store.iter().flat_map(|store| &store.manifests).filter(|manifest| manifest.job == job);
        // The first step waits for the store in any case.
        let sealed = self.store.iter().flat_map(|store| &store.seals).any(|seal| seal.job == job);
        let has_begun = |newest: &Manifest| sealed || newest.step.max(self.query.from) > Step(0);
        manifests.max_by_key(|manifest| manifest.index).is_some_and(|newest| newest.trailed && has_begun(newest))
    }

    fn store_vouches(&self, job: JobId) -> bool {
        self.store_of(job).is_some() && !self.store_trailed(job)
    }

    /// Votes wait for the store, so a step that it lacks any part of was never reported, whatever the disks have.
    fn store_refutes(&self, seal: &Commit) -> bool {
        self.store_of(seal.job).filter(|_| seal.stored).is_some_and(|store| {
            !store.seals.iter().any(|held| held.attempt == seal.attempt)
                || seal.shards().any(|shard| !store.pieces.contains(&shard.key))
        })
    }

    /// A keeper that has restarted may have an old disk and can't know it, so it takes most of them to say this.
    fn was_never_saved(&self, shard: &Shard) -> bool {
        let here = |keeper: &&HostId| self.answers.keys().any(|host| host.disk == keeper.disk);
        let believed = shard.keepers.iter().any(|keeper| self.answers.contains_key(keeper))
            || 2 * shard.keepers.iter().filter(here).count() > shard.keepers.len();
        believed && !self.has(shard.key)
    }

    /// A seal says who was to keep each shard. Those who are here without it must not count as copies.
    fn as_found(&self, seal: &Commit) -> Arc<Commit> {
        let mut commit = seal.clone();
        let all_keepers = commit.rounds.iter_mut().flat_map(|round| &mut round.keepers);
        for (keepers, shard) in all_keepers.zip(seal.shards()) {
            keepers.retain(|keeper| self.answers.get(keeper).is_none_or(|held| held.pieces.contains(&shard.key)));
        }
        Arc::new(commit)
    }

    fn settle(&self, cx: &Context) -> Result<Record, Holdup> {
        let waiting = |reason: &str| Err(Holdup { reason: reason.into(), data_lost: false });
        if cx.config.store.is_some() && self.store.is_none() {
            return waiting("the store, to say what it holds");
        }
        if self.answers.is_empty() {
            return waiting("the first host");
        }
        let quiet = cx.since(self.last_answer);
        let unanswered =
            cx.fleet.iter().any(|peer| !self.answers.contains_key(&peer.info().id) && cx.since(peer.heard) < GRACE);
        if unanswered {
            return waiting("hosts, to say what they hold");
        }

        let known = self.newest_record(cx);
        let saved = self.manifests(None, known.floor).next().map(|manifest| manifest.job);
        let sealed = self.all().flat_map(|held| &held.seals).max_by_key(|seal| seal.attempt).map(|seal| seal.job);
        let Some(job) = known.job.or(saved).or(sealed) else {
            return Ok(known);
        };
        let restored = self.restore(cx, known.clone(), job);
        // A veteran can save its state anew. A newcomer may be the very one that lacks a piece.
        let alive = |record: &Record| {
            let mut veterans = record.membership.workers().filter(|worker| !record.newcomers.contains(worker));
            veterans.any(|worker| self.answers.contains_key(&worker.host))
        };
        if cx.config.accept_data_loss
            && !restored.as_ref().is_ok_and(|(record, _)| alive(record) || self.can_rebuild(record))
        {
            let patient = !cx.config.embedded && quiet < GRACE_BEFORE_LOSS;
            return if patient {
                waiting("more hosts, before steps are given up")
            } else {
                Ok(self.go_back(restored.map_or(known, |(record, _)| record), job))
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
        let found: BTreeSet<u32> =
            self.answers.iter().filter(|(_, held)| !held.manifests.is_empty()).map(|(host, _)| host.disk).collect();
        let all_found = !known.membership.is_empty()
            && known.membership.crews.iter().all(|crew| found.contains(&crew.host.id.disk));
        let sure = cx.config.embedded || (all_found && record.epoch() == known.epoch());
        if !sure && quiet < if self.store_vouches(job) { GRACE_WITH_STORE } else { GRACE } {
            return waiting("more hosts, to say what they hold");
        }
        Ok(record)
    }

    /// A doubt is no loss, unless all that is left of the log is a store that was known to lack its end.
    fn unsure(&self, reason: String, job: JobId) -> Holdup {
        Holdup { reason, data_lost: self.store_trailed(job) && self.answers.values().all(|held| held.seals.is_empty()) }
    }

    /// Once the ledger is seen to have gone back, it may have lost more than the disks here show.
    fn doubt(&self, cx: &Context, known: &Record, restored: &Record, job: JobId) -> Option<String> {
        let vouched = self.store_vouches(job) || (cx.config.embedded && !self.store_trailed(job));
        let all: Vec<&Holdings> = self.all().collect();
        if vouched || !doubt::has_gone_back(&cx.record, known, &all, job) {
            return None;
        }
        let disks = doubt::last_members(known, &all, job);
        let away = disks.iter().filter(|disk| self.answers.keys().all(|host| host.disk != **disk)).count();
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
        let others = self.all().filter_map(|held| held.record.as_ref()).chain(&self.remembered);
        let ours = others
            .filter(|record| ledger.job.is_none_or(|job| record.job == Some(job)) && record.head.index >= ledger.floor);
        // Steps count before indices, which a survey on a ledger that had gone back may have run far ahead.
        let age = |record: &&Record| (record.floor, record.committed, record.attempt.index, record.head.index);
        ours.chain([ledger]).max_by_key(age).unwrap_or(ledger).clone()
    }

    /// Newest first.
    fn manifests(&self, job: Option<JobId>, floor: u64) -> impl Iterator<Item = &Arc<Manifest>> {
        let all = self.all().flat_map(|held| &held.manifests);
        let ours = all.filter(|manifest| job.is_none_or(|job| manifest.job == job) && manifest.index >= floor);
        ours.map(|manifest| ((manifest.step, manifest.index, manifest.id), manifest))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .rev()
    }

    fn seals(&self, job: JobId) -> BTreeMap<AttemptId, &Arc<Commit>> {
        self.all()
            .flat_map(|held| &held.seals)
            .filter(|seal| seal.job == job)
            .map(|seal| (seal.attempt, seal))
            .collect()
    }

    /// Adds to the record every step that the holdings prove, or leave possible, to have been reported. With it
    /// comes the reason, if the step after may have been reported too and is not whole.
    fn restore(&self, cx: &Context, mut record: Record, job: JobId) -> Result<(Record, Option<String>), Holdup> {
        let mut unsettled = None;
        let lost = |reason: String| Holdup { reason, data_lost: true };
        let (members_of, ledger_end) = (record.attempt, cx.record.committed);
        let mut opened = record.attempt.index;
        if let Some(newest) = self.manifests(Some(job), record.floor).next() {
            match &record.snapshot {
                Some(own) if (newest.step, newest.index) <= (own.step, own.index) => {}
                Some(_) if newest.step <= record.committed => record.snapshot = Some(newest.clone()),
                _ => {
                    rebase(&mut record, newest);
                    // Its open attempt was of an earlier step, and says nothing about the seals after this snapshot.
                    opened = record.floor;
                }
            }
        }

        // Any attempt older than the newest seal, or than the record's open one, is either its ancestor or void.
        let seals = self.seals(job);
        // But one of a step beyond the next shows that an earlier survey ended before this host had answered.
        let counts = |seal: &&&Arc<Commit>| {
            let since = if seal.step > record.committed.next() { record.floor } else { opened };
            seal.step > record.committed && seal.attempt.index >= since
        };
        let newest = seals.values().filter(counts).max_by_key(|seal| (seal.step, seal.attempt));
        let mut chain: Vec<&Arc<Commit>> = newest.into_iter().copied().collect();
        while let Some(child) = chain.last().filter(|child| child.parent != record.last_committed) {
            let parent = seals
                .get(&child.parent)
                .filter(|parent| parent.step > record.committed && parent.step.next() == child.step);
            let step = child.step.0 - 1;
            chain.push(
                parent.ok_or_else(|| lost(format!("a host that holds the log of step {step}, which was committed")))?,
            );
        }
        if chain.first().is_some_and(|last| self.store_refutes(last)) {
            chain.remove(0);
        } else if let Some(last) = chain.first().filter(|last| !self.is_logged(last)) {
            // If too few keepers are here, only a ledger that shows no sign of having gone back can vouch for its end.
            let refuted = last.shards().any(|shard| self.was_never_saved(&shard));
            if !refuted && (last.step > ledger_end.next() || last.attempt.index > cx.record.attempt.index) {
                let step = last.step;
                unsettled =
                    Some(format!("a host that holds the log of step {step}, which may be committed. {IF_GONE}"));
            }
            chain.remove(0);
        }
        for seal in chain.into_iter().rev() {
            if seal.attempt != members_of {
                disband(&mut record, seal.epoch);
            }
            record.advance(&self.as_found(seal));
        }

        // A disk that knew nothing of the newest step would let an old ledger pass for a whole one.
        let witness = self.all().any(|held| {
            let sealed = held.seals.iter().any(|seal| seal.job == job && seal.step >= record.committed);
            let saved = held.manifests.iter().any(|manifest| manifest.job == job && manifest.step >= record.committed);
            // The ledger may have taken a snapshot's entry that no host has heard of yet.
            let newest = record.snapshot.iter().filter(|snapshot| snapshot.step == record.committed);
            let sliced = newest.flat_map(|snapshot| snapshot.pieces()).any(|(key, ..)| held.pieces.contains(&key));
            let last = record.log.back().into_iter().flat_map(|commit| commit.shards());
            let logged = last.map(|shard| shard.key).any(|key| held.pieces.contains(&key));
            sealed
                || logged
                || saved
                || sliced
                || held
                    .record
                    .as_ref()
                    .is_some_and(|known| known.job == Some(job) && known.committed >= record.committed)
        });
        if record.job.is_none() || (!witness && record.snapshot.is_some()) {
            return Err(lost(format!(
                "a host or a store that holds the snapshot and log up to step {}",
                record.committed
            )));
        }
        Ok((record, unsettled))
    }

    fn can_rebuild(&self, record: &Record) -> bool {
        let whole = |snapshot: &Arc<Manifest>| snapshot.pieces().all(|(key, ..)| self.has(key));
        record.snapshot.as_ref().is_some_and(whole) && record.log_since_snapshot().all(|commit| self.is_logged(commit))
    }

    /// The newest step that can be rebuilt, or the very beginning.
    fn go_back(&self, mut record: Record, job: JobId) -> Record {
        let seals = self.seals(job);
        let commits: Vec<Arc<Commit>> =
            record.log.iter().cloned().chain(seals.values().map(|seal| (*seal).clone())).collect();
        let proven: BTreeSet<AttemptId> =
            commits.iter().map(|commit| commit.parent).chain([record.last_committed]).collect();
        let whole =
            self.manifests(Some(job), record.floor).find(|manifest| manifest.pieces().all(|(key, ..)| self.has(key)));
        rebase(&mut record, whole.unwrap_or(&Arc::default()));
        disband(&mut record, commits.iter().map(|commit| commit.epoch).max().unwrap_or_default());
        (record.job, record.snapshot) = (Some(job), whole.cloned());
        while let Some(commit) = commits.iter().find(|commit| {
            whole.is_some()
                && commit.parent == record.last_committed
                && proven.contains(&commit.attempt)
                && self.is_logged(commit)
        }) {
            record.advance(commit);
        }
        // The log may be of later epochs than the snapshot, and no epoch's number is used twice.
        disband(&mut record, commits.iter().map(|commit| commit.epoch).max().unwrap_or_default());
        Record { floor: u64::MAX, finished: false, ..record }
    }
}

/// Makes the record that of a job which has just saved this snapshot.
fn rebase(record: &mut Record, manifest: &Arc<Manifest>) {
    disband(record, manifest.epoch);
    (record.committed, record.last_committed, record.keep_from) = (manifest.step, manifest.attempt, manifest.step);
    (record.cursor, record.pace, record.snapshot) = (manifest.cursor.clone(), manifest.pace, Some(manifest.clone()));
    record.job = Some(manifest.job);
    record.log.clear();
}

/// The membership has moved on in ways that nobody remembers, so all come back as learners.
fn disband(record: &mut Record, seen: crate::Epoch) {
    record.membership = Arc::new(Membership { epoch: record.epoch().max(seen).next(), crews: Vec::new() });
    record.newcomers.clear();
    record.deal.hands.clear();
}
