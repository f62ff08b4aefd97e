//! When a job may wait for its operator. Each reason is read from the disks, the stores and the ledger, never from the
//! leader. The leader must then name the command, and only then does the operator give it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::message::Awaited;
use instep_protocol::message::DecisionKind;
use instep_protocol::piece::{ObjectName, PieceKey};
use instep_protocol::status::Status;
use instep_protocol::{JobId, Step};
use rustc_hash::FxHashSet;

use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::oracle::{Answers, rebuildable};
use crate::storage::{DiskContents, FOREIGN_JOB, Store, StoreContents, StoreId};
use crate::world::{Event, ms, trace};

/// A reason for which the design lets a job stand still.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// No commit record of the job can be read anywhere.
    NoJob,
    /// The ledger was empty, and has adopted another job or has one in sight.
    OtherJob,
    /// The ledger and the store are empty, and a disk has come back with the job that this one replaced. Or no host
    /// has a job, and the leader has seen another before the store was emptied.
    FormerJob(FormerJob),
    /// A coordinator's `--store` is not this one, which is the job's.
    OtherStore(Option<StoreId>),
    /// A fault has destroyed a piece of the newest record, or every record of the snapshot that replaced it.
    DataLost,
    /// The newest result has no saved hash, its step had several members, and the store or the disks can't rebuild it.
    Unconfirmed,
    /// Too many disks of a witness set are gone.
    NoQuorum,
    /// The store's newest record is damaged, or its log shows it to be lost, and nobody has a copy. Or all of its records are damaged.
    RecordLost,
    /// The job's store has no record at all, just like a share that is not mounted.
    StoreEmptied(StoreId),
    /// Only hosts remember the job, and only from before it had witnesses.
    OnlyStart,
    /// Two terms have gone their own ways, for this reason.
    TwoHistories(&'static str),
}

/// What a leader must make of a former job, which it can't tell from ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormerJob {
    /// Hosts have two jobs.
    BesideAnother,
    /// It had this store, and the coordinator is started with another.
    HadOtherStore(Option<StoreId>),
    /// It had the coordinator's store, which has no record of it.
    HadThisStore(StoreId),
    /// It had no store, and too few of its hosts are there.
    LacksWitnesses,
}

impl FormerJob {
    fn is_named_by(self, status: &Status) -> bool {
        match self {
            Self::BesideAnother => status.awaited == Some(Awaited::OneJob),
            Self::HadOtherStore(store) => Wait::OtherStore(store).is_named_by(status),
            Self::HadThisStore(store) => Wait::StoreEmptied(store).is_named_by(status),
            Self::LacksWitnesses => Wait::NoQuorum.is_named_by(status),
        }
    }
}

impl Wait {
    pub fn is_named_by(self, status: &Status) -> bool {
        let says = |words: &str| status.waiting_for.as_ref().is_some_and(|reason| reason.contains(words));
        match self {
            Self::NoJob => says("instep init"),
            Self::OtherJob => status.job.as_ref().is_none_or(|job| *job == FOREIGN_JOB.to_string()),
            Self::FormerJob(case) => status.job.is_none() && case.is_named_by(status),
            Self::OtherStore(None) => says("without --store") || says("that job's --store"),
            Self::OtherStore(Some(store)) => {
                says(&format!("with --store {};", store.name())) || says("that job's --store")
            }
            Self::DataLost => status.data_lost && says("instep recover"),
            Self::Unconfirmed => says("unverified, run `instep recover`"),
            Self::NoQuorum | Self::RecordLost | Self::OnlyStart => says("instep recover"),
            Self::StoreEmptied(_) => says("instep store") && says("--accept-data-loss"),
            Self::TwoHistories(_) => status.awaited == Some(Awaited::OneHistory),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::NoJob => "waits: no trace of a job",
            Self::OtherJob => "waits: the ledger has another job",
            Self::FormerJob(_) => "waits: a host has the job that this one replaced",
            Self::OtherStore(_) => "waits: --store is not the job's",
            Self::DataLost => "waits: data lost",
            Self::Unconfirmed => "waits: nothing can check the last survivor",
            Self::NoQuorum => "waits: no quorum of witnesses",
            Self::RecordLost => "waits: the newest record is lost",
            Self::StoreEmptied(_) => "waits: the store is empty",
            Self::OnlyStart => "waits: only records from before the first witnesses",
            Self::TwoHistories(_) => "waits: two histories",
        }
    }
}

impl Cluster {
    /// Every reason that holds while the machine `absent` is of no use. `is_recovering` says that no leader has been
    /// through recovery, so that the quorum rule applies.
    pub fn necessary_waits(&self, absent: Option<usize>, is_recovering: bool) -> Vec<Wait> {
        let world = &self.world;
        let ledger = &world.ledgers[LedgerId::FLEET.0];
        if ledger.state.job == Some(FOREIGN_JOB) {
            return vec![Wait::OtherJob];
        }
        let machines = || world.fleet().filter(move |machine| Some(*machine) != absent);
        let with_hosts: Vec<_> = machines().flat_map(|machine| self.records_on(machine)).collect();
        let mut waits = Vec::new();
        let is_foreign = |record: &Arc<CommitRecord>| record.job == FOREIGN_JOB;
        if ledger.state.job.is_none() && with_hosts.iter().chain(self.leaders_memory()).any(is_foreign) {
            waits.push(Wait::OtherJob);
        }
        // While no host has a job, a leader goes by one that it has seen earlier.
        let seen = if with_hosts.is_empty() { self.leaders_memory().cloned().collect() } else { with_hosts.clone() };
        let has_former = seen.iter().any(|record| !is_foreign(record) && Some(record.job) != world.job);
        if has_former && ledger.state.job.is_none() && self.in_sight(std::iter::empty()).is_empty() {
            waits.extend(self.former_job(&seen).map(Wait::FormerJob));
        }
        // A leader may or may not remember hosts that have left.
        waits.extend(self.in_sight(with_hosts.iter()).is_empty().then_some(Wait::NoJob));
        let in_sight = self.in_sight(with_hosts.iter().chain(self.leaders_memory()));
        let Some(newest) = in_sight.iter().max_by_key(|record| record.id) else { return waits };
        let fork = world.oracle.records.excuse_for_any_fork();
        // A loss is a history too, if the ledger has begun a term without knowing of it, and has other steps.
        let missed_loss = ledger.newest_record().filter(|own| own.id.generation < newest.last_loss).and_then(|own| {
            let is_apart = world.oracle.has_step_beyond(own, newest);
            world.oracle.records.excuse_for_term(own.ballot(), newest.ballot()).filter(|_| is_apart)
        });
        waits.extend(fork.or(missed_loss).map(Wait::TwoHistories));
        // Of two histories, `instep recover` keeps the ledger's, which may have another store than the newer one.
        let is_choosing = fork.is_some() && world.operator.running().is_some_and(|it| it.kind == DecisionKind::Recover);
        if let Some(store) = ledger.newest_record().filter(|_| is_choosing).map(|record| StoreId::of(record))
            && self.fleet_controls().any(|control| control.may_use_other_store(store))
        {
            waits.push(Wait::OtherStore(store));
        }
        // The newest record may be the fence of a leader that missed some steps. A record that has them then counts.
        let counts = |it: &CommitRecord| {
            let mut witnesses = newest.quorums.witnesses.iter();
            it.id.generation >= newest.last_loss
                || witnesses.any(|disk| world.oracle.has_overtaken_loss(*disk, it, newest))
        };
        let ahead = in_sight.iter().filter(|it| counts(it) && it.state() > newest.state());
        for record in [newest].into_iter().chain(ahead) {
            if self.fleet_controls().any(|control| control.may_use_other_store(StoreId::of(record))) {
                waits.push(Wait::OtherStore(StoreId::of(record)));
            }
            let newer = |record: &Arc<CommitRecord>| {
                self.newest_in(StoreId::of(record)?).filter(|it| it.id > record.id && it.state() >= record.state())
            };
            let record = std::iter::successors(Some(record.clone()), newer).last().expect("it starts with one");
            waits.extend(self.waits_after(&record, &in_sight, absent, is_recovering, fork.is_some()));
        }
        waits
    }

    /// Which case it is, if the hosts have these records and one of them is a former job's.
    fn former_job(&self, with_hosts: &[Arc<CommitRecord>]) -> Option<FormerJob> {
        let newest = with_hosts.iter().max_by_key(|record| record.id)?;
        let flag = self.leaders_store();
        let remembered = self.leader().and_then(|leader| self.world.knowledge[leader.pid].remembered.as_ref());
        Some(match StoreId::of(newest) {
            _ if with_hosts.iter().chain(remembered).any(|record| record.job != newest.job) => FormerJob::BesideAnother,
            store if store != flag => FormerJob::HadOtherStore(store),
            Some(store) => FormerJob::HadThisStore(store),
            None => FormerJob::LacksWitnesses,
        })
    }

    /// The reasons not to go on from this record. The other history of an excused fork may have let its pieces go.
    fn waits_after(
        &self,
        newest: &CommitRecord,
        in_sight: &[Arc<CommitRecord>],
        absent: Option<usize>,
        is_recovering: bool,
        is_forked: bool,
    ) -> Vec<Wait> {
        let world = &self.world;
        let machines = || world.fleet().filter(move |machine| Some(*machine) != absent);
        let (ledger, store) = (&world.ledgers[LedgerId::FLEET.0], StoreId::of(newest));
        let mut waits = Vec::new();
        trace!(world, Messages, "the newest in sight is {}", crate::ledger::describe_record(newest));
        let contents = store.map(|store| &world.storage.store(store).contents);
        let on_disks = machines().flat_map(|machine| world.storage.disks[machine].contents.pieces.keys().copied());
        let pieces: FxHashSet<PieceKey> =
            on_disks.chain(contents.into_iter().flat_map(|it| it.named_pieces(newest))).collect();
        let was_destroyed = |key: PieceKey, object: ObjectName| {
            let mut stores = world.storage.own_stores().map(|id| (id, world.storage.store(id)));
            // A store that an operator has given up counts as destroyed.
            let is_lost = |(id, it): (StoreId, &Store)| {
                it.destroyed.contains(&key)
                    || it.destroyed_copies.contains(&(object, key))
                    || (Some(id) != store
                        && world.operator.has_accepted_a_loss
                        && it.contents.pieces().any(|it| it == key))
            };
            world.storage.destroyed.contains(&key) || stores.any(is_lost)
        };
        // The job has let a piece go for a later snapshot, and a fault or an operator has since taken that one's records.
        // If a leader had one of them, it is that leader's own records that have replaced it.
        let was_released = |key: PieceKey| {
            let counting = || in_sight.iter().filter(|it| it.id.generation >= newest.last_loss);
            let is_known = |snapshot: u64| {
                counting().any(|it| it.snapshot_id() == Some(snapshot))
                    || world.oracle.records.has_known_snapshot(newest, snapshot)
            };
            let mut releases = world.oracle.releases(newest, key.step).peekable();
            releases.peek().is_some() && !releases.any(|later| is_known(later.id))
        };
        let mut missing = newest.needed().filter(|it| !pieces.contains(&it.key));
        let has_cause =
            absent.is_some() || is_forked || missing.any(|it| was_destroyed(it.key, it.object) || was_released(it.key));
        if rebuildable(newest, &pieces) < newest.state() && has_cause {
            waits.push(Wait::DataLost);
        }
        let is_unconfirmed =
            ledger.state.had_several_members() && ledger.state.hash_after(ledger.state.agreed).is_none();
        let in_store = contents.map(|it| FxHashSet::from_iter(it.named_pieces(newest)));
        let is_outdated = newest.snapshot.as_ref().is_some_and(|it| it.owner.generation != newest.id.generation);
        let is_damaged = !ledger.state.damaged.is_empty();
        let lacks_data =
            is_outdated || is_damaged || rebuildable(newest, in_store.as_ref().unwrap_or(&pieces)) < newest.state();
        if is_unconfirmed && ledger.state.veteran_count() < 2 && lacks_data {
            waits.push(Wait::Unconfirmed);
        }

        let in_store = contents.and_then(|contents| contents.newest());
        // Only its number can be seen, and a late put of an earlier term may have the highest.
        let highest = contents.and_then(|contents| contents.records.keys().last().copied());
        if in_store
            .is_some_and(|slot| slot.is_damaged && (slot.record.id > newest.id || highest > Some(newest.id.sequence)))
        {
            waits.push(Wait::RecordLost);
        }
        // Committed steps are in no record in sight, and the leader has seen the log of a later one.
        let newest_object = self.leader().and_then(|leader| world.knowledge[leader.pid].newest_object);
        let is_shown_by_log =
            newest_object > Some(newest.step.next()) && world.oracle.records.has_stored_steps_after(newest);
        if is_recovering && in_store.is_some() && is_shown_by_log {
            waits.push(Wait::RecordLost);
        }
        // Nothing shows whose store it is.
        if in_store.is_some() && contents.is_some_and(|contents| contents.sound_records().next().is_none()) {
            waits.push(Wait::RecordLost);
        }
        if let Some(store) = store.filter(|store| in_store.is_none() && world.storage.store(*store).was_emptied) {
            waits.push(Wait::StoreEmptied(store));
        }
        let needs_hosts =
            in_store.is_none_or(|slot| slot.record.id != newest.id && !(slot.is_damaged && slot.record.id > newest.id));
        if needs_hosts && !self.has_witnesses(newest, machines(), is_recovering) {
            waits.push(Wait::NoQuorum);
        }
        let is_early = newest.quorums.earlier.iter().chain([&newest.quorums.witnesses]).any(BTreeSet::is_empty);
        let names_nobody = is_recovering && store.is_none() && newest.quorums.sets().next().is_none();
        if (needs_hosts && is_early && ledger.state.commit.id != newest.id) || names_nobody {
            waits.push(Wait::OnlyStart);
        }
        waits
    }

    /// The store that the leader uses, or that the next one will be started with.
    fn leaders_store(&self) -> Option<StoreId> {
        self.leader().map_or(self.world.operator.store, |leader| leader.store)
    }

    /// The records that the leader's process has had from its ledger, its store or hosts.
    fn leaders_memory(&self) -> impl Iterator<Item = &Arc<CommitRecord>> {
        let knowledge = self.leader().map(|leader| &self.world.knowledge[leader.pid]);
        knowledge.into_iter().flat_map(|it| {
            let read = it.read.iter().chain(it.read_as_standby.as_ref().map(|(_, record)| record));
            it.heard.values().flat_map(|host| &host.records).chain(&it.remembered).chain(read)
        })
    }

    /// The records on a machine's disk and in its agent's memory.
    fn records_on(&self, machine: usize) -> Vec<Arc<CommitRecord>> {
        match self.world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref()) {
            Some(agent) => agent.knowledge(&self.world).records,
            None => self.world.storage.disks[machine].contents.record.iter().cloned().collect(),
        }
    }

    fn newest_in(&self, store: StoreId) -> Option<Arc<CommitRecord>> {
        let newest = self.world.storage.store(store).contents.sound_records().last();
        newest.filter(|record| Some(record.job) == self.world.job).cloned()
    }

    /// The job's records among these, the ledger's, and the newest in the store that the leader was started with.
    fn in_sight<'a>(&'a self, known: impl Iterator<Item = &'a Arc<CommitRecord>>) -> Vec<Arc<CommitRecord>> {
        let in_ledger = self.world.ledgers[LedgerId::FLEET.0].newest_record();
        let store = self.leaders_store();
        let records = known.chain(in_ledger).cloned().chain(store.and_then(|store| self.newest_in(store)));
        records.filter(|record| Some(record.job) == self.world.job).collect()
    }

    /// A starting leader needs a quorum of each set. One that is running needs only one disk of each.
    fn has_witnesses(&self, newest: &CommitRecord, machines: impl Iterator<Item = usize>, is_recovering: bool) -> bool {
        let world = &self.world;
        let ledger = &world.ledgers[LedgerId::FLEET.0].state;
        let newest_attempt = self.leader().map_or(0, |leader| world.knowledge[leader.pid].newest_attempt);
        let is_ledger_behind = ledger.commit.id != newest.id || ledger.attempt.index < newest_attempt;
        // A sign of later steps counts for as long as the ledger has it, whether or not its disk is still there.
        // But a leader can't excuse its own wait with a sign that no disk has given.
        let signs = ledger.later_pieces.iter().filter(|(job, _)| job.is_none() || **job == world.job);
        let later_piece = signs.map(|(_, step)| *step).max().min(world.storage.last_piece_without_record);
        if is_recovering && later_piece > Some(ledger.agreed.max(newest.step).next()) {
            return false;
        }
        let is_ledger_behind = is_ledger_behind || later_piece > Some(ledger.agreed.next());
        let mut answers = Answers { is_ledger_behind, ..Answers::default() };
        for machine in machines {
            let disk = &world.storage.disks[machine];
            let agent = world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref());
            let has_followed = agent.is_some_and(|agent| agent.knowledge(world).has_followed);
            if has_followed || disk.contents.job() == world.job {
                answers.heard.insert(disk.id);
            }
            if has_followed {
                answers.unbroken.insert(disk.id);
            } else {
                let last_piece = disk.contents.last_piece_without_record(world.job);
                answers.is_ledger_behind |= last_piece > Some(ledger.agreed.next());
                if is_recovering && last_piece > Some(ledger.agreed.max(newest.step).next()) {
                    return false;
                }
            }
        }
        if is_recovering {
            answers.are_enough(&newest.quorums, world.scenario.copies)
        } else {
            newest.quorums.sets().all(|set| !set.is_disjoint(&answers.heard))
        }
    }

    /// The job has rightly waited, and the operator does what it asks for.
    pub fn end_wait(&mut self, wait: Wait, status: &Status) {
        trace!(self.world, Story, "the job rightly waits: {wait:?}");
        self.world.count(wait.name());
        self.nemesis.troubled_until = self.world.now;
        self.world.delete_unreadable_objects_if_told_to();
        match wait {
            Wait::NoJob => {
                self.clear_hosts(|disk| !disk.is_empty());
                let contents = self.world.operator.store.map(|it| &self.world.storage.store(it).contents);
                if contents.is_some_and(|it| it.newest().is_some() || !it.objects.is_empty()) {
                    self.world.operator.store = Some(self.world.storage.add_store());
                    self.restart_coordinators();
                }
                self.world.decide(DecisionKind::Init, false);
            }
            Wait::StoreEmptied(store) => {
                let may_stay = status.waiting_for.as_ref().is_some_and(|reason| !reason.contains("another URL"));
                let store = match self.world.rng.u32(..4) {
                    0 | 1 if may_stay => Some(store),
                    2 => None,
                    _ => Some(self.world.storage.add_store()),
                };
                self.world.decide(DecisionKind::Store(store.map(StoreId::url)), true);
                self.renew_storm();
            }
            Wait::OtherJob => {
                self.clear_hosts(|disk| disk.job() == Some(FOREIGN_JOB));
                self.restart_coordinators();
                self.world.restore_ledger(LedgerId::FLEET, 0, Duration::ZERO);
            }
            Wait::FormerJob(_) => {
                let job = self.world.job;
                self.clear_hosts(|disk| disk.job().is_some_and(|other| Some(other) != job));
                self.restart_coordinators();
            }
            Wait::OtherStore(store) => {
                self.world.operator.store = store;
                self.restart_coordinators();
            }
            Wait::DataLost | Wait::Unconfirmed | Wait::NoQuorum | Wait::RecordLost | Wait::OnlyStart => {
                self.world.decide(DecisionKind::Recover, true);
                self.renew_storm();
            }
            Wait::TwoHistories(excuse) => {
                self.world.oracle.excuse(excuse);
                self.world.decide(DecisionKind::Recover, true);
                self.renew_storm();
            }
        }
    }

    /// Another job has run, with an excuse. Once the faults are over, the operator removes it from the ledger, the
    /// store and the hosts. Ours must then go on, or name the command that it needs.
    pub fn remove_other_jobs(&mut self) {
        let (Some(ours), others) = (self.world.job, self.world.oracle.other_jobs.clone()) else { return };
        let is_other = |job: Option<JobId>| job.is_some_and(|job| others.contains(&job));
        let has_other = |store: &StoreId| {
            self.world.storage.store(*store).contents.records.values().any(|slot| is_other(Some(slot.record.job)))
        };
        let stores: Vec<StoreId> = self.world.storage.own_stores().filter(has_other).collect();
        let in_ledger = is_other(self.world.ledgers[LedgerId::FLEET.0].state.job);
        if in_ledger || !stores.is_empty() {
            trace!(self.world, Story, "the operator removes another job");
            self.world.count("other jobs removed");
            self.nemesis.troubled_until = self.world.now;
            self.clear_hosts(|disk| is_other(disk.job()));
            self.restart_coordinators();
            if in_ledger {
                self.world.restore_ledger(LedgerId::FLEET, 0, Duration::ZERO);
            }
            for store in stores {
                let empty = StoreContents { has_folders: true, ..StoreContents::default() };
                let was_reckless = std::mem::replace(&mut self.world.scenario.reckless, true);
                self.replace_store(store, empty);
                self.world.scenario.reckless = was_reckless;
            }
        }
        self.world.oracle.turn_to_job(ours);
    }

    /// The oracle follows the job of the last fence. But an empty ledger may adopt an earlier job by its closing record alone,
    /// and a dead leader's fence may reach its store after a new job has begun. The operator's job is then the ledger's.
    pub fn follow_ledgers_job(&mut self) {
        let ledger = &self.world.ledgers[LedgerId::FLEET.0];
        if let Some(record) = ledger.newest_record()
            && ![self.world.job, Some(FOREIGN_JOB)].contains(&Some(record.job))
            && ledger.state.recovering
            && ledger.has_had_only(record.job)
        {
            self.world.job = Some(record.job);
            self.world.oracle.return_to_job(record);
        }
    }

    /// A step that a running host has on its disk as committed, and that the job has gone on without.
    pub fn ignored_step(&self) -> Option<Step> {
        let newest = self.world.ledgers[LedgerId::FLEET.0].newest_record()?;
        let running = self.world.fleet().filter(|machine| self.world.machines[*machine].process.is_some());
        let mut records = running.filter_map(|machine| self.world.storage.disks[machine].contents.record.as_ref());
        records.find_map(|record| self.world.oracle.missed_step(record, record.confirmed, newest))
    }

    /// Restarts, with empty directories, the hosts whose disks are picked and those that follow the foreign job.
    pub fn clear_hosts(&mut self, is_picked: impl Fn(&DiskContents) -> bool) {
        for machine in self.world.fleet() {
            let agent = self.world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref());
            let disk = &self.world.storage.disks[machine].contents;
            let is_lured = agent.is_some_and(|agent| {
                agent.host.job().is_some_and(|job| job == FOREIGN_JOB || self.world.oracle.other_jobs.contains(&job))
            });
            if is_picked(disk) || is_lured {
                self.restart_machine(machine);
                self.replace_disk(machine, DiskContents::default());
            }
        }
    }

    fn restart_coordinators(&mut self) {
        for seat in self.world.fleet_seats() {
            self.restart_coordinator(seat, ms(100));
        }
    }

    /// An embedded coordinator takes its machine along.
    pub fn restart_coordinator(&mut self, seat: usize, after: Duration) {
        if self.world.scenario.embedded {
            self.kill_machine(0, false);
            self.world.after(after, Event::Boot(0));
        } else {
            self.kill_control(seat, false);
            self.world.after(after, Event::Seat(seat));
        }
    }
}
