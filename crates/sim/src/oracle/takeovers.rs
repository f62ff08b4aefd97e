//! The judging of a commit record as it lands, and above all of a fence: which job it belongs to, and what it gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use instep_protocol::commit::{CommitRecord, RecordId};
use instep_protocol::lineage::Shared;
use instep_protocol::piece::PieceKey;
use instep_protocol::{DiskId, JobId, Step, Time};
use rustc_hash::FxHashSet;

use super::records::{Answers, Takeover};
use super::{Authority, Position, Violation, demand};
use crate::ledger::LedgerId;
use crate::storage::{Disk, FOREIGN_JOB, FOREIGN_STORE, StoreId, foreign_record, is_fence};
use crate::world::{Pid, World, ms, trace};

/// How long a machine must have been left alone to count as reachable. A link may take 2.6 s to come back.
pub const SETTLED: Time = ms(3_000);

/// What a host knew when it answered an inquiry.
#[derive(Clone, Default)]
pub struct HostKnowledge {
    /// On its disk, and in its memory.
    pub records: Vec<Arc<CommitRecord>>,
    /// The job of those records. An earlier process on the disk may have told of others, which are added to them.
    pub job: Option<JobId>,
    /// The process had followed a leader.
    pub has_followed: bool,
    /// The index of the attempt that was open with that leader.
    pub attempt: u64,
    /// It had a worker, or was starting one.
    pub has_workers: bool,
    /// The pieces on its disk if it had no record, but for those whose origin the leader's own ledger names.
    pub pieces_without_record: Vec<PieceKey>,
    /// Those others. They count only if the ledger's fence may never have been committed.
    pub pieces_named_by_ledger: Vec<PieceKey>,
    /// Its link has closed since, or the leader has turned it away.
    pub has_left: bool,
}

impl HostKnowledge {
    fn has_piece_after(&self, step: Step, is_fence_in_doubt: bool) -> bool {
        let named = self.pieces_named_by_ledger.iter().filter(|_| is_fence_in_doubt);
        self.pieces_without_record.iter().chain(named).any(|key| key.step > step)
    }

    /// Whether it has a record of that fence's job, and only from earlier terms.
    fn has_missed(&self, fence: &CommitRecord) -> bool {
        let terms = self.records.iter().filter(|record| record.job == fence.job).map(|record| record.id.term);
        terms.max().is_some_and(|term| term < fence.id.term)
    }
}

/// What has reached one coordinator process.
pub struct LeaderKnowledge {
    pub ledger: LedgerId,
    /// When its process started, and when it last claimed that ledger.
    pub started: Time,
    pub claimed: Time,
    /// It was started with `--save-every`.
    pub saves_every: bool,
    /// The job that its ledger had then.
    pub ledgers_job_at_claim: Option<JobId>,
    /// And its newest agreed step.
    pub agreed_at_claim: Step,
    /// The hosts whose answers it has had since.
    pub heard: BTreeMap<DiskId, HostKnowledge>,
    /// Those answers as they were when it made its last fence, which may land much later.
    pub heard_at_fence: BTreeMap<DiskId, HostKnowledge>,
    /// The last fence whose steps were judged. A put that is repeated is no new decision.
    pub judged_fence: Option<RecordId>,
    /// The records that it has read from a store since its claim.
    pub read: Vec<Arc<CommitRecord>>,
    /// The last that it has read as a standby, and when. A recovery goes on with a scan that began just before its claim.
    pub read_as_standby: Option<(Time, Arc<CommitRecord>)>,
    /// The newest step of an object that a store has shown it.
    pub newest_object: Option<Step>,
    /// The highest number in its last listing of a store's records, and in the last before it made its last fence.
    pub listed: Option<u64>,
    pub listed_at_fence: Option<u64>,
    /// The job of the record with that number, if it had read it by then.
    pub stored_job_at_fence: Option<JobId>,
    /// The job that its ledger had by then. A successor may create another there before the fence lands.
    pub ledgers_job_at_fence: Option<JobId>,
    /// The highest index of an attempt that it has heard of, from its ledger or from a host.
    pub newest_attempt: u64,
    /// The newest record that it has had since it last led.
    pub remembered: Option<Arc<CommitRecord>>,
    /// When the operator made the newest decision to accept a loss that it was told of.
    pub accepted: Option<Time>,
}

impl LeaderKnowledge {
    fn note_fence(&mut self, ledgers_job: Option<JobId>) {
        self.ledgers_job_at_fence = ledgers_job;
        self.heard_at_fence.clone_from(&self.heard);
        self.listed_at_fence = self.listed;
        let newest = self.read.iter().rfind(|record| Some(record.id.sequence) == self.listed);
        self.stored_job_at_fence = newest.map(|record| record.job);
    }
}

/// The newest state that can be rebuilt from a record, given these pieces.
pub fn rebuildable(record: &CommitRecord, pieces: &FxHashSet<PieceKey>) -> Option<Step> {
    let snapshot = record.snapshot.as_ref()?;
    match record.needed().find(|location| !pieces.contains(&location.key)) {
        None => Some(record.step),
        Some(missing) => (missing.key.step > snapshot.step).then(|| Step(missing.key.step.0 - 1)),
    }
}

impl World {
    /// A coordinator has made a fence, which may land much later.
    pub fn note_fence(&mut self, control: Pid) {
        let leader = &mut self.knowledge[control];
        leader.note_fence(self.ledgers[leader.ledger.0].state.job);
    }

    /// A coordinator's record is about to become the newest in its authority.
    pub fn note_record(&mut self, authority: Authority, control: Pid, record: &Arc<CommitRecord>) {
        let ledger = self.knowledge[control].ledger;
        if record.job == FOREIGN_JOB {
            if record.id.generation > foreign_record(None, 0).id.generation {
                self.excuse_other_job(FOREIGN_JOB, "excused: an operator made the other job go on");
            }
            if self.oracle.other_jobs.contains(&FOREIGN_JOB) {
                return self.note_record_of_other_job(authority, control, record);
            }
            let judged = self.judge_adoption(authority, control);
            return self.check(judged);
        }
        if self.oracle.other_jobs.contains(&record.job) {
            return self.note_record_of_other_job(authority, control, record);
        }
        self.tally.add("records whose steps are in no log", record.is_unlogged.into());
        let judged = self.oracle.names_snapshot(record, self.scenario.word_bytes);
        self.check(judged);
        let judged = self.oracle.unlogged.judge_record(record);
        self.check(judged);
        self.tally.add("records with a kept step", record.kept.iter().next().is_some().into());
        let judged = self.judge_missed_steps(record);
        self.check(judged);
        let judged = self.oracle.keeps_steps(record, self.scenario.keep, &self.steering.chosen);
        self.check(judged);
        let fence = self.oracle.lands(authority, ledger, record);
        // A leader puts its fence back if the store loses it.
        if is_fence(record) && !self.oracle.records.has_begun(record.ballot()) {
            self.count("takeovers");
            self.oracle.note_deleted_snapshot(record, &self.storage);
            let judged = self.judge_fence(authority, control, record, fence);
            self.check(judged);
        }
    }

    /// Another job than ours runs from now on, for a reason that no design could have avoided.
    pub fn excuse_other_job(&mut self, job: JobId, why: &'static str) {
        self.oracle.excuse(why);
        self.oracle.other_jobs.insert(job);
    }

    /// Another job's steps are judged like ours. Its takeovers are not, since the oracle hasn't followed its past.
    fn note_record_of_other_job(&mut self, authority: Authority, control: Pid, record: &Arc<CommitRecord>) {
        let fence = self.oracle.lands(authority, self.knowledge[control].ledger, record);
        if is_fence(record) && !self.oracle.records.has_begun(record.ballot()) {
            let lineage = record.lineage.fences().map(|fence| fence.ballot).collect();
            let takeover = Takeover { lineage, evidence: Vec::new(), had_quorum: true, fence };
            self.oracle.records.begins(record.ballot(), takeover);
            self.oracle.may_give_up(record, None);
        }
    }

    fn judge_fence(
        &mut self,
        authority: Authority,
        control: Pid,
        record: &CommitRecord,
        fence: usize,
    ) -> Result<(), Violation> {
        let leader = &self.knowledge[control];
        let in_ledger = self.ledgers[leader.ledger.0].newest_record();
        let stored = match authority {
            Authority::Store(store) => Some(&self.storage.store(store).contents),
            Authority::Ledger(_) => None,
        };
        // A damaged record tells that there was one, so it leaves no excuse. But nothing can be rebuilt from it.
        let damaged = stored.and_then(|it| it.newest()).filter(|slot| slot.is_damaged).map(|slot| slot.record.clone());
        let in_store = stored.and_then(|it| it.sound_records().last());
        let with_hosts = leader.heard_at_fence.values().flat_map(|host| &host.records);
        let mut evidence: Vec<_> = in_ledger
            .into_iter()
            .chain(in_store)
            .chain(&leader.remembered)
            .chain(&leader.read)
            .chain(with_hosts)
            .cloned()
            .collect();
        let newest = evidence.iter().filter(|known| known.job == record.job).max_by_key(|known| known.id).cloned();
        let had_quorum = newest.as_ref().is_none_or(|newest| {
            let is_newest = |known: Option<&Arc<CommitRecord>>| known.is_some_and(|known| known.id == newest.id);
            // A disk that every set of witnesses names must have had a record. If it has none, it counts as away.
            let is_named = |disk: &DiskId| newest.quorums.all().all(|set| set.contains(disk));
            let is_fence_in_doubt = in_ledger.filter(|own| is_fence(own)).is_some_and(|own| {
                let heard = own.quorums.witnesses.iter().filter_map(|disk| leader.heard_at_fence.get(disk));
                heard.filter(|host| !host.has_left).any(|host| host.has_missed(own))
            });
            let has_later_pieces =
                |host: &HostKnowledge| host.has_piece_after(leader.agreed_at_claim.next(), is_fence_in_doubt);
            let is_ledger_behind = !is_newest(in_ledger) || leader.heard_at_fence.values().any(has_later_pieces);
            let hosts =
                || leader.heard_at_fence.iter().filter(|(disk, host)| !host.records.is_empty() || !is_named(disk));
            let answers = Answers {
                heard: hosts().map(|(disk, _)| *disk).collect(),
                unbroken: hosts().filter(|(_, host)| host.has_followed).map(|(disk, _)| *disk).collect(),
                is_ledger_behind,
            };
            let known = leader.agreed_at_claim.max(newest.step);
            let has_unknown_pieces =
                leader.heard_at_fence.values().any(|host| host.has_piece_after(known.next(), is_fence_in_doubt));
            // The store may lose a record between the leader's listing and its fence, which can't tell it anything.
            let was_stored = stored.is_some()
                && leader.listed_at_fence == Some(newest.id.sequence)
                && leader.read.iter().any(|read| read.id == newest.id);
            was_stored
                || is_newest(in_store)
                || is_newest(damaged.as_ref())
                || (!has_unknown_pieces && answers.are_enough(&newest.quorums, self.scenario.copies))
        });
        let is_new_job = record.lineage.fences().count() == 1 && newest.is_none();
        let accepted =
            leader.accepted.filter(|_| newest.as_ref().is_some_and(|it| record.id.generation > it.id.generation));
        let is_stray = leader.ledger == LedgerId::STRAY;
        let had_only_initial_state = newest.as_ref().is_some_and(|it| it.state() == Some(Step(0)));
        let present = leader.heard_at_fence.values().filter(|host| !host.has_left).flat_map(|host| &host.records);
        // The leader of a job whose store was emptied may have put its next record since this one found no record there.
        let was_emptied = matches!(authority, Authority::Store(store) if self.storage.store(store).was_emptied);
        let is_unseen = |record: &CommitRecord| {
            was_emptied && leader.listed_at_fence.is_none() && self.oracle.other_jobs.contains(&record.job)
        };
        let seen_in_store = in_store.filter(|record| !is_unseen(record));
        let knew_a_job =
            in_ledger.into_iter().chain(seen_in_store).chain(present).any(|known| known.job != FOREIGN_JOB);

        // The ledger's record, unless a later loss has replaced it.
        let is_replaced = |own: &CommitRecord| {
            evidence.iter().any(|known| known.job == own.job && known.last_loss > own.id.generation)
        };
        let own = in_ledger.filter(|own| own.job == record.job && !is_replaced(own)).cloned();
        let stored_nothing = stored.is_some_and(|it| it.newest().is_none());
        let is_overtaken = leader.claimed < self.job_created && knew_a_job;

        evidence.extend(damaged);
        let lineage = record.lineage.fences().map(|fence| fence.ballot).collect();
        let takeover = Takeover { lineage, evidence, had_quorum: had_quorum || accepted.is_some(), fence };
        self.oracle.records.begins(record.ballot(), takeover);
        // An empty ledger may adopt an earlier job from a host's disk. That is the operator's job again.
        if !is_new_job && self.knowledge[control].ledger == LedgerId::FLEET && self.job != Some(record.job) {
            let LeaderKnowledge { ledgers_job_at_claim, ledgers_job_at_fence, .. } = self.knowledge[control];
            let jobs = [ledgers_job_at_claim, ledgers_job_at_fence];
            let had_another = jobs.iter().all(|job| job.is_some_and(|job| job != record.job));
            demand!(
                !had_another,
                Saved as SecondHistory,
                "a coordinator leaves the job in its ledger for an earlier one"
            );
            self.job = Some(record.job);
            self.oracle.return_to_job(record);
        }
        if is_new_job && is_overtaken && stored_nothing && self.job != Some(record.job) {
            self.excuse_other_job(record.job, "excused: two jobs met in an emptied store");
        } else if is_new_job {
            demand!(!knew_a_job, Saved as SecondHistory, "a job is created although another is in sight");
            self.count("jobs created");
            if is_stray {
                self.excuse_other_job(record.job, "excused: two jobs met in an emptied store");
                return Ok(());
            }
            if let Some(first) =
                self.job.filter(|job| *job != record.job && self.seats[self.stray_seat()].process.is_some())
            {
                self.excuse_other_job(first, "excused: a job was created elsewhere while a stray run had the first");
            }
            if self.job.replace(record.job) != Some(record.job) {
                self.job_created = self.now;
                self.forget_old_job(StoreId::of(record));
                self.oracle.may_give_up(record, None);
            }
        } else if let (Some(since), Some(newest)) = (accepted, newest) {
            trace!(self, Story, "a loss is accepted, and {:?} kept", record.state());
            self.count("losses accepted");
            // The operator may be choosing between two histories, of which workers have had only one reported.
            let is_choice = !self.oracle.records.descends(record.ballot(), newest.ballot());
            if let Some(excuse) = is_choice.then(|| self.oracle.records.excuse_for_any_fork()).flatten() {
                self.oracle.excuse(excuse);
            }
            let possible = self.reachable_state(control, since, newest, record);
            let kept = record.state();
            demand!(kept >= possible, Saved, "steps after {kept:?} are given up, though {possible:?} can be rebuilt");
            // Of two histories it is the ledger's that is kept, even if the other is longer.
            if let Some(own) = own {
                let step = self.state_from(control, since, &own, record).unwrap_or_default();
                let [ours, kept] = [&*own, record].map(|it| self.oracle.ancestor(Position::of(it), step));
                let is_kept = ours == kept || !ours.is_some_and(|it| self.oracle.is_reported(it.attempt));
                demand!(is_kept, Saved, "the ledger's step {step} is given up, though it can be rebuilt");
            }
            self.oracle.may_give_up(record, Some(since));
        } else {
            self.oracle.may_drop_carried_steps(record);
            self.oracle.has_begun_anew |=
                is_stray && had_only_initial_state && record.state().is_none() && self.oracle.log().is_empty();
            for (disk, host) in &self.knowledge[control].heard_at_fence {
                self.oracle.leader_goes_on(*disk, &host.records, record)?;
            }
        }
        Ok(())
    }

    /// The disks of the machines that no fault has touched since a while before the operator's decision.
    fn reachable_disks(&self, control: Pid, since: Time) -> impl Iterator<Item = &Disk> {
        let is_reachable = move |machine: &usize| {
            let node = self.machines[*machine];
            let has_answered = self.knowledge[control].heard_at_fence.contains_key(&self.storage.disks[*machine].id);
            let is_settled = |until: Time| until + SETTLED < since;
            node.process.is_some()
                && is_settled(node.troubled_until)
                && (has_answered || is_settled(self.unsettled_until))
        };
        self.fleet().filter(is_reachable).map(|machine| &self.storage.disks[machine])
    }

    /// The newest receipt that could be rebuilt from the store and those disks.
    fn reachable_state(
        &self,
        control: Pid,
        since: Time,
        known: Arc<CommitRecord>,
        fence: &CommitRecord,
    ) -> Option<Step> {
        let on_disks = self.reachable_disks(control, since).filter_map(|disk| {
            let record = disk.contents.record.as_ref().filter(|record| record.job == known.job)?;
            // A later term may have begun since the host answered. It then refuses this fence, and the next is judged.
            let has_answered = self.knowledge[control].heard_at_fence.contains_key(&disk.id);
            (!has_answered || record.id.term <= fence.id.term).then_some(record)
        });
        // Of two histories, the operator keeps one. If nothing is left of the ledger's, the fence may have the initial
        // state of the other.
        let in_ledger = self.ledgers[self.knowledge[control].ledger.0].newest_record().filter(|record| {
            let is_left = record.step > Step(0) && fence.lineage.shared_with(&record.lineage) == Shared::UpTo(None);
            self.oracle.fork.is_some() && record.job == known.job && is_left && fence.state() == Some(Step(0))
        });
        let chosen = in_ledger.map_or(fence.ballot(), |record| record.ballot());
        let is_chosen = |record: &&Arc<CommitRecord>| {
            self.oracle.fork.is_none() || self.oracle.records.descends(chosen, record.ballot())
        };
        let newest = on_disks.chain([&known]).chain(in_ledger).filter(is_chosen).max_by_key(|record| record.id)?;
        self.state_from(control, since, newest, fence)
    }

    /// The same, by one record.
    fn state_from(&self, control: Pid, since: Time, newest: &CommitRecord, fence: &CommitRecord) -> Option<Step> {
        let disks = || self.reachable_disks(control, since);
        let store = StoreId::of(newest).filter(|old| Some(*old) == StoreId::of(fence));
        // The leader may have read the store before a restore brought a piece back.
        let stored = store.map(|store| self.storage.store(store)).into_iter().flat_map(|store| {
            store.contents.named_pieces(newest).filter(|key| store.restored.get(key).is_none_or(|at| *at < since))
        });
        let pieces = disks().flat_map(|disk| disk.contents.pieces.keys().copied()).chain(stored).collect();
        let applied = (self.oracle.applied() > Step(0)).then(|| self.oracle.applied());
        let reported = || self.oracle.last_reported(Position::of(newest)).map(|last| last.step);
        let whole = rebuildable(newest, &pieces).min(if self.oracle.fork.is_some() { reported() } else { applied });
        self.last_replayable(control, newest).map_or(whole, |last| whole.min(Some(last)))
    }

    /// How far the log could be replayed, if a worker has been given up for failing to, and no host had another to try.
    fn last_replayable(&self, control: Pid, record: &CommitRecord) -> Option<Step> {
        let leader = &self.knowledge[control];
        let limit = self.ledgers[leader.ledger.0].state.replay_limit.filter(|limit| limit.applies_to(record))?;
        let has_workers = leader.heard_at_fence.values().any(|host| host.has_workers && !host.has_left);
        // The ledger's limit may be too low. Every replay was right until a fault first struck a step of this log.
        let first_logged = record.snapshot.as_ref()?.step.next();
        let first_wrong = self.oracle.wrongly_applied.range(first_logged..).next()?;
        (self.oracle.has_given_a_worker_up && !has_workers).then_some(limit.step.max(Step(first_wrong.0 - 1)))
    }

    /// Only a coordinator whose ledger has no job may adopt the foreign one: from its store, or without a store from
    /// its host while ours make no quorum.
    fn judge_adoption(&mut self, authority: Authority, control: Pid) -> Result<(), Violation> {
        let leader = &self.knowledge[control];
        let job = leader.ledgers_job_at_fence;
        if [job, self.ledgers[leader.ledger.0].state.job].contains(&Some(FOREIGN_JOB)) {
            return Ok(());
        }
        demand!(job.is_none(), Saved as SecondHistory, "a coordinator leaves the job in its ledger for another");
        let heard: BTreeSet<DiskId> =
            leader.heard_at_fence.iter().filter(|(_, host)| !host.has_left).map(|(disk, _)| *disk).collect();
        let ours = leader
            .heard_at_fence
            .values()
            .filter(|host| !host.has_left && host.job.is_some())
            .flat_map(|host| &host.records)
            .filter(|record| record.job != FOREIGN_JOB);
        let ours = ours.max_by_key(|record| record.id).filter(|record| record.store.is_none());
        let answers = Answers { heard, is_ledger_behind: true, ..Answers::default() };
        // A job that has no witnesses yet is there only if a host's disk has it. An earlier process may have told of it.
        let is_on_a_disk = |record: &CommitRecord| {
            self.storage.disks.iter().any(|it| answers.heard.contains(&it.id) && it.contents.job() == Some(record.job))
        };
        let ours = ours.filter(|record| record.quorums.sets().next().is_some() || is_on_a_disk(record));
        let is_there = ours.is_some_and(|record| answers.are_enough(&record.quorums, self.scenario.copies));
        let has_cause = authority == Authority::Store(FOREIGN_STORE) || !is_there;
        demand!(has_cause, Saved as SecondHistory, "another job is adopted although our hosts make a quorum");
        self.count("other jobs adopted by an empty ledger");
        Ok(())
    }

    /// Backups and stores from before the job was created would bring back one that the oracle no longer follows.
    fn forget_old_job(&mut self, new_store: Option<StoreId>) {
        for disk in &mut self.storage.disks {
            disk.backup = Default::default();
        }
        for id in self.storage.own_stores() {
            let store = self.storage.store_mut(id);
            store.backup = Default::default();
            if Some(id) != new_store && store.contents.newest().is_some() {
                self.change_store(id, Default::default());
            }
        }
    }
}
