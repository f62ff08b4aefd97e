//! A script's faults of disks, the store and the ledger, and its view of what they hold.

use std::time::Duration;

use instep_protocol::DiskId;
use instep_protocol::piece::{ExportHold, ObjectName};

use super::{DiskContents, Ongoing, Script, StoreContents, StoreId};
use crate::ledger::{Call, LedgerId};
use crate::lines::{Line, Route};
use crate::nemesis::Reach;
use crate::storage::{Disk, Quota};
use crate::world::Event;

/// What a host's disk held at one moment.
#[derive(Clone)]
pub struct DiskBackup(DiskId, DiskContents);

/// What a store held at one moment.
#[derive(Clone)]
pub struct StoreBackup(StoreId, StoreContents);

impl StoreBackup {
    /// What the store held.
    pub fn contents(&self) -> &StoreContents {
        &self.1
    }
}

/// The length of the ledger at one moment. It is of no use once the ledger has gone back to before it.
#[derive(Clone, Copy)]
pub struct LedgerBackup(pub(super) usize);

impl LedgerBackup {
    /// A ledger without any entry.
    pub const EMPTY: Self = Self(0);
}

/// The hosts' disks.
impl Script {
    /// What a host's disk has synced.
    pub fn disk(&self, host: usize) -> &DiskContents {
        &self.cluster.world.storage.disks[host].contents
    }

    /// The id of a host's disk, as commit records name it.
    pub fn disk_id(&self, host: usize) -> DiskId {
        self.cluster.world.storage.disks[host].id
    }

    /// Writes to a host's disk fail.
    pub fn fill_disk(&mut self, host: usize) -> Ongoing {
        self.begin(&format!("the disk of m{host} is full"), Reach::Machine(host), |cluster, until| {
            cluster.world.storage.disks[host].full_until = until;
        })
    }

    /// Writes to a host's disk don't return.
    pub fn stall_disk(&mut self, host: usize) -> Ongoing {
        self.begin(&format!("the disk of m{host} is stuck"), Reach::Machine(host), |cluster, until| {
            cluster.world.storage.disks[host].stuck_until = until;
        })
    }

    /// Neither writes to a host's disk nor reads from it return.
    pub fn hang_disk(&mut self, host: usize) -> Ongoing {
        self.begin(&format!("the disk of m{host} hangs"), Reach::Machine(host), |cluster, until| {
            let disk = &mut cluster.world.storage.disks[host];
            (disk.stuck_until, disk.hung_until) = (until, until);
        })
    }

    /// Kills a host if it runs, and gives it an empty disk.
    pub fn lose_disk(&mut self, host: usize) {
        self.kill_host(host);
        self.damage_disk(host, |disk| *disk = DiskContents::default());
    }

    /// Changes what a host's disk holds. A running agent doesn't hear of it.
    pub fn damage_disk(&mut self, host: usize, damage: impl FnOnce(&mut DiskContents)) {
        self.note(&format!("the disk of m{host} is changed"), Reach::Machine(host));
        let mut rest = self.disk(host).clone();
        damage(&mut rest);
        self.cluster.replace_disk(host, rest);
    }

    /// Something deletes a running host's files of these pieces, and its agent notices.
    pub fn delete_files(&mut self, host: usize, is_deleted: impl Fn(&instep_protocol::piece::PieceKey) -> bool) {
        let lost = Vec::from_iter(self.disk(host).pieces.keys().copied().filter(&is_deleted));
        self.damage_disk(host, |disk| disk.pieces.retain(|key, _| !is_deleted(key)));
        if let Some(agent) = self.cluster.world.machines[host].process.and_then(|pid| self.cluster.agents[pid].as_mut())
        {
            agent.host.handle_pieces_lost(lost);
        }
    }

    /// A host loses every piece that it has, on its disk and among the slices in its workers' arenas.
    pub fn lose_pieces(&mut self, host: usize) {
        self.damage_disk(host, |disk| disk.pieces.clear());
        let agent = self.cluster.world.machines[host].process.and_then(|pid| self.cluster.agents[pid].as_mut());
        agent.into_iter().for_each(|agent| agent.lose_slices());
    }

    /// Whether a host's disk says that some of its files can't be read. [`Self::damage_disk`] takes their pieces away.
    pub fn set_read_errors(&mut self, host: usize, has_errors: bool) {
        self.cluster.world.storage.disks[host].has_read_errors = has_errors;
    }

    /// Kills a host if it runs, and gives it the disk of another job, which ran on that disk alone.
    pub fn insert_foreign_disk(&mut self, host: usize) {
        self.lose_disk(host);
        self.cluster.world.storage.disks[host] = Disk::foreign(self.disk_id(host));
    }

    /// Copies a host's disk.
    pub fn back_up_disk(&self, host: usize) -> DiskBackup {
        DiskBackup(self.disk_id(host), self.disk(host).clone())
    }

    /// Kills a host if it runs, and puts the copy in place of its disk.
    pub fn restore_disk(&mut self, host: usize, backup: &DiskBackup) {
        self.kill_host(host);
        self.damage_disk(host, |disk| disk.clone_from(&backup.1));
        self.cluster.world.storage.disks[host].id = backup.0;
    }
}

/// The job's store: the one that its ledger names, or else the one that its coordinators are started with.
impl Script {
    /// Which store that is.
    #[track_caller]
    pub fn store_id(&self) -> StoreId {
        self.cluster.job_store().expect("the job has a store")
    }

    /// What it holds.
    #[track_caller]
    pub fn store(&self) -> &StoreContents {
        &self.cluster.world.storage.store(self.store_id()).contents
    }

    /// Makes another store, which is empty.
    pub fn new_store(&mut self) -> StoreId {
        self.cluster.world.storage.add_store()
    }

    /// Changes what a store holds that is not the job's. The oracle is not told.
    pub fn edit_other_store(&mut self, store: StoreId, edit: impl FnOnce(&mut StoreContents)) {
        edit(&mut self.cluster.world.storage.store_mut(store).contents);
    }

    /// Requests to the store fail or wait.
    pub fn stop_store(&mut self) -> Ongoing {
        let store = self.store_id();
        self.begin("the store is down", Reach::Shared, |cluster, until| {
            cluster.world.storage.store_mut(store).down_until = until;
        })
    }

    /// The store refuses whatever would take it beyond so many bytes. If the limit `is_known`, it says how many are free.
    pub fn limit_store(&mut self, bytes: u64, is_known: bool) -> Ongoing {
        let store = self.store_id();
        self.begin(&format!("the store has a quota of {bytes} bytes"), Reach::Shared, |cluster, until| {
            cluster.world.storage.store_mut(store).quota = Quota { bytes, until, is_known };
        })
    }

    /// An export puts its hold in the store, in place of its earlier ones.
    pub fn put_hold(&mut self, hold: ExportHold) {
        let store = self.store_id();
        let holds = &mut self.cluster.world.storage.store_mut(store).contents.holds;
        holds.retain(|earlier| earlier.export != hold.export);
        holds.insert(hold);
        self.note("an export renews its hold", Reach::Workers);
    }

    /// Half of the requests to the store are answered with an error, and may take effect all the same.
    pub fn make_store_flaky(&mut self) -> Ongoing {
        let store = self.store_id();
        self.begin("the store is flaky", Reach::Shared, |cluster, until| {
            cluster.world.storage.store_mut(store).flaky_until = until;
        })
    }

    /// The store answers most requests with SlowDown.
    pub fn throttle_store(&mut self) -> Ongoing {
        let store = self.store_id();
        self.begin("the store asks to slow down", Reach::Shared, |cluster, until| {
            cluster.world.storage.store_mut(store).slow_down_until = until;
        })
    }

    /// All transfers on this route share so many bytes a second. On the way to the store, each of a coordinator's
    /// requests takes `delay` longer.
    pub fn make_line_thin(&mut self, route: Route, bytes_per_second: u64, delay: Duration) -> Ongoing {
        self.begin(&format!("{route:?} gets {bytes_per_second} bytes a second"), Reach::Shared, |cluster, until| {
            cluster.world.lines.lines[route as usize] =
                Line { until, bytes_per_second: bytes_per_second as f64, delay };
        })
    }

    /// Changes what the store holds. The oracle learns what was destroyed.
    pub fn damage_store(&mut self, damage: impl FnOnce(&mut StoreContents)) {
        let mut rest = self.store().clone();
        damage(&mut rest);
        self.restore_store(&StoreBackup(self.store_id(), rest));
    }

    /// Deletes every commit record and every data object, and leaves the folders.
    pub fn empty_store(&mut self) {
        self.damage_store(|store| {
            store.records.clear();
            store.objects.clear();
        });
    }

    /// Starts a stray run, and runs until it has made its fence. Until then the store lists no object, so that the log doesn't
    /// show that records are lost. Returns the run's host.
    pub fn start_stray_run_that_sees_no_log(&mut self) -> usize {
        let (store, records) = (self.store_id(), self.store().records.len());
        self.cluster.world.storage.store_mut(store).hides_objects = true;
        let host = self.start_stray_run();
        self.run_until("the stray run has put its fence", |job| job.store().records.len() > records);
        self.cluster.world.storage.store_mut(store).hides_objects = false;
        host
    }

    /// Every read of this object ends in an error from now on.
    pub fn make_unreadable(&mut self, object: ObjectName) {
        self.damage_store(|store| store.make_unreadable(object));
    }

    /// A running host's share is mounted again from somewhere else. Its puts succeed, and nobody else sees them.
    pub fn remount_store(&mut self, host: usize) {
        self.note(&format!("the store of m{host} is another from now on"), Reach::Machine(host));
        self.cluster.remount_store(host);
    }

    /// After [`Self::remount_store`], the next store that the host is told of is the right one again.
    pub fn mount_next_store(&mut self, host: usize) {
        self.cluster.world.machines[host].mistake = None;
    }

    /// The store loses its newest commit record.
    pub fn lose_newest_record(&mut self) {
        self.damage_store(|store| drop(store.records.pop_last()));
    }

    /// The store's commit record with this sequence number fails its checksum from now on.
    pub fn damage_record(&mut self, sequence: u64) {
        self.damage_store(|store| store.records.get_mut(&sequence).expect("there is such a record").is_damaged = true);
    }

    /// Copies the store.
    pub fn back_up_store(&self) -> StoreBackup {
        StoreBackup(self.store_id(), self.store().clone())
    }

    /// Makes another store, which has what the job's store has now.
    pub fn clone_store(&mut self) -> StoreId {
        let (contents, copy) = (self.store().clone(), self.new_store());
        self.cluster.world.storage.store_mut(copy).contents = contents;
        copy
    }

    /// The store goes back to the copy.
    pub fn restore_store(&mut self, backup: &StoreBackup) {
        self.note(&format!("store{} is changed", backup.0.0), Reach::Shared);
        self.cluster.replace_store(backup.0, backup.1.clone()).expect("a script may destroy anything");
    }
}

/// The job's ledger.
impl Script {
    /// Copies the ledger.
    pub fn back_up_ledger(&self) -> LedgerBackup {
        LedgerBackup(self.cluster.world.ledgers[LedgerId::FLEET.0].end())
    }

    /// A copy of the last append reaches etcd after this long, as from a client that had timed out and called again.
    pub fn repeat_last_append(&mut self, delay: Duration) {
        let world = &mut self.cluster.world;
        let call = world.ledgers[LedgerId::FLEET.0].last_append().expect("there has been one");
        world.after(delay, Event::Ledger(Call { stray: true, ..call }));
    }

    /// The ledger goes back to the copy. Only etcd can do so under a running coordinator.
    #[track_caller]
    pub fn restore_ledger(&mut self, backup: LedgerBackup) {
        let is_open = self.cluster.fleet_controls().next().is_some();
        assert!(
            self.cluster.world.scenario.shared_ledger || !is_open,
            "kill the coordinator before its file goes back"
        );
        self.note(&format!("the ledger goes back to {} entries", backup.0), Reach::Shared);
        self.cluster.world.ledgers[LedgerId::FLEET.0].forget_recent_calls();
        self.cluster.world.restore_ledger(LedgerId::FLEET, backup.0, Duration::ZERO);
    }
}
