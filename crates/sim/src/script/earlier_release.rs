//! What a script needs to play the migration of a job that the release of format 4 has saved.

use std::sync::Arc;

use instep_protocol::commit::CommitRecord;
use instep_protocol::format::{Format, Saved};
use instep_protocol::job_state::Item;

use super::Script;
use crate::ledger::LedgerId;

fn as_released<T: Saved>(value: &T) -> T {
    Format::V4.decode(&Format::V4.encode(value).1).expect("format 4 can hold it")
}

impl Script {
    /// Kills every process, and leaves the ledger and every commit record as format 4 has them.
    pub fn black_out_in_format_4(&mut self) {
        self.black_out();
        // Writes that are on their way land first.
        self.run_for(super::secs(2));
        let store = self.cluster.job_store();
        let world = &mut self.cluster.world;
        let ledger = &mut world.ledgers[LedgerId::FLEET.0];
        ledger.compact_to(as_released(&Item::Checkpoint(ledger.state.clone().into())));
        for record in world.storage.disks.iter_mut().filter_map(|disk| disk.contents.record.as_mut()) {
            *record = as_released(record);
        }
        if let Some(store) = store {
            for record in world.storage.store_mut(store).contents.records.values_mut().map(|slot| &mut slot.record) {
                *record = as_released(record);
            }
        }
    }

    /// Whether the ledger, the disks and the store have nothing that the earlier release would refuse.
    pub fn is_all_in_format_4(&self) -> bool {
        let world = &self.cluster.world;
        let on_disks = world.storage.disks.iter().filter_map(|disk| disk.contents.record.as_ref());
        let stores = self.cluster.job_store().into_iter().map(|store| &world.storage.store(store).contents);
        let mut records = on_disks.chain(stores.flat_map(|store| store.records.values().map(|slot| &slot.record)));
        let is_old = |record: &Arc<CommitRecord>| record.format == Format::V4;
        records.all(is_old) && world.ledgers[LedgerId::FLEET.0].saved().all(|bytes| bytes[0] == Format::V4 as u8)
    }

    /// A host of the earlier release dials the leader, and is turned away.
    #[track_caller]
    pub fn dial_from_earlier_release(&mut self) {
        let (pid, now) = (self.cluster.leader().expect("a coordinator leads").pid, self.now());
        let leader = self.cluster.controls[pid].as_mut().expect("it is running");
        leader.machine.handle_earlier_release(now, "m99".into());
    }
}
