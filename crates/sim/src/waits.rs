//! When a job may wait for its operator. Each reason is read from the disks, the stores and the ledger, never from the
//! leader. The leader must then name the command, and only then does the operator give it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use instep_protocol::DiskId;
use instep_protocol::commit::CommitRecord;
use instep_protocol::message::DecisionKind;
use instep_protocol::piece::PieceKey;
use instep_protocol::status::Status;
use rustc_hash::FxHashSet;

use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::oracle::{Authority, has_quorum, rebuildable};
use crate::storage::{FOREIGN_JOB, StoreId};
use crate::world::{Event, ms, trace};

/// A reason for which the design lets a job stand still.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// No trace of a job is left anywhere.
    NoJob,
    /// The ledger was empty and has adopted another job.
    OtherJob,
    /// A coordinator's `--store` is not this one, which is the job's.
    OtherStore(Option<StoreId>),
    /// A fault has destroyed a piece of the newest record.
    DataLost,
    /// Too many disks of a witness set are gone.
    NoQuorum,
    /// The store's newest record is damaged, and nobody has a copy.
    RecordLost,
    /// Two terms have gone their own ways, for this reason.
    TwoHistories(&'static str),
}

impl Wait {
    pub fn is_named_by(self, status: &Status) -> bool {
        let says = |words: &str| status.waiting_for.as_ref().is_some_and(|reason| reason.contains(words));
        match self {
            Self::NoJob => says("instep init"),
            Self::OtherJob => status.job == Some(FOREIGN_JOB.to_string()),
            Self::OtherStore(_) => says("--store"),
            Self::DataLost => status.data_lost && says("instep recover"),
            Self::NoQuorum | Self::RecordLost => says("instep recover"),
            Self::TwoHistories(_) => says("histories"),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::NoJob => "waits: no trace of a job",
            Self::OtherJob => "waits: the ledger has another job",
            Self::OtherStore(_) => "waits: --store is not the job's",
            Self::DataLost => "waits: data lost",
            Self::NoQuorum => "waits: no quorum of witnesses",
            Self::RecordLost => "waits: the newest record is lost",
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
        let Some(newest) = self.newest_record(machines()) else {
            let is_damaged =
                world.operator.store.is_some_and(|store| world.storage.store(store).contents.newest().is_some());
            return vec![if is_damaged { Wait::RecordLost } else { Wait::NoJob }];
        };
        let mut waits: Vec<Wait> =
            world.oracle.records.excuse_for_any_fork().map(Wait::TwoHistories).into_iter().collect();
        let store = StoreId::of(&newest);
        if self.fleet_controls().any(|control| control.store != store) {
            waits.push(Wait::OtherStore(store));
        }

        let contents = store.map(|store| &world.storage.store(store).contents);
        let on_disks = machines().flat_map(|machine| world.storage.disks[machine].contents.pieces.keys().copied());
        let pieces: FxHashSet<PieceKey> = on_disks.chain(contents.into_iter().flat_map(|it| it.pieces())).collect();
        let was_destroyed = |key: PieceKey| {
            world.storage.destroyed.contains(&key)
                || store.is_some_and(|it| world.storage.store(it).destroyed.contains(&key))
        };
        let has_cause =
            absent.is_some() || newest.needed().any(|it| !pieces.contains(&it.key) && was_destroyed(it.key));
        if rebuildable(&newest, &pieces) < newest.state() && has_cause {
            waits.push(Wait::DataLost);
        }

        let in_store = contents.and_then(|contents| contents.newest());
        if in_store.is_some_and(|slot| slot.is_damaged && slot.record.id > newest.id) {
            waits.push(Wait::RecordLost);
        }
        let needs_hosts = in_store.is_none_or(|slot| slot.record.id < newest.id);
        if needs_hosts && !self.has_witnesses(&newest, machines(), is_recovering) {
            waits.push(Wait::NoQuorum);
        }
        waits
    }

    /// The job's newest record that can be read from the ledger, the stores or these machines.
    fn newest_record(&self, machines: impl Iterator<Item = usize>) -> Option<Arc<CommitRecord>> {
        let world = &self.world;
        let mut records: Vec<_> = world.ledgers[LedgerId::FLEET.0].newest_record().into_iter().cloned().collect();
        for store in world.storage.own_stores() {
            records.extend(world.storage.store(store).contents.sound_records().last().cloned());
        }
        for machine in machines {
            records.extend(world.storage.disks[machine].contents.record.clone());
            if let Some(agent) = world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref()) {
                records.extend(agent.knowledge(world).records);
            }
        }
        records.into_iter().filter(|record| Some(record.job) == world.job).max_by_key(|record| record.id)
    }

    /// A starting leader needs a quorum of each set. One that is running needs only one disk of each.
    fn has_witnesses(&self, newest: &CommitRecord, machines: impl Iterator<Item = usize>, is_recovering: bool) -> bool {
        let world = &self.world;
        let is_ledger_whole = world.ledgers[LedgerId::FLEET.0].state.commit.id == newest.id
            && !world.oracle.records.has_lost(Authority::Ledger(LedgerId::FLEET));
        let (mut present, mut unbroken): (BTreeSet<DiskId>, BTreeSet<DiskId>) = Default::default();
        for machine in machines {
            let disk = &world.storage.disks[machine];
            let agent = world.machines[machine].process.and_then(|pid| self.agents[pid].as_ref());
            let has_followed = agent.is_some_and(|agent| agent.knowledge(world).has_followed);
            if has_followed || disk.contents.job() == world.job {
                present.insert(disk.id);
            }
            if has_followed && is_ledger_whole {
                unbroken.insert(disk.id);
            }
        }
        if is_recovering {
            has_quorum(&newest.quorums, world.scenario.copies, &present, &unbroken)
        } else {
            newest.quorums.sets().all(|set| !set.is_disjoint(&present))
        }
    }

    /// The job has rightly waited, and the operator does what it asks for.
    pub fn end_wait(&mut self, wait: Wait) {
        trace!(self.world, Story, "the job rightly waits: {wait:?}");
        self.world.count(wait.name());
        self.nemesis.troubled_until = self.world.now;
        match wait {
            Wait::NoJob => self.world.decide(DecisionKind::Init, false),
            Wait::OtherJob => {
                self.restart_coordinators();
                self.world.restore_ledger(LedgerId::FLEET, 0, Duration::ZERO);
            }
            Wait::OtherStore(store) => {
                self.world.operator.store = store;
                self.restart_coordinators();
            }
            Wait::DataLost | Wait::NoQuorum | Wait::RecordLost => {
                self.world.decide(DecisionKind::Recover, true);
                self.renew_storm();
            }
            Wait::TwoHistories(excuse) => self.world.oracle.fork = Some(excuse),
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
