//! What a job's store and disks show beyond its newest commit record.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::bail;
use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::reserve::KeptReserve;
use instep_protocol::saved::{Manifest, Segment};
use instep_protocol::{Step, older_states};
use instep_storage::Store;

use super::Found;

impl Found {
    /// Every snapshot, kept step and reserve on the job's history that the disks or the store name, newest first.
    pub async fn all_states(&self) -> anyhow::Result<Vec<Arc<Manifest>>> {
        let mut records = self.records.clone();
        if let Some(store) = &self.fetcher.store {
            match older_records(store).await {
                Ok(stored) => records.extend(stored),
                // The hosts may be enough.
                Err(error) if self.route.store().is_none() => eprintln!("warning: {error}"),
                Err(error) => return Err(error),
            }
        }
        let mut all = older_states::snapshots(&self.newest, records.iter().map(|record| &**record));
        let reserves = self.reserves.iter().filter(|kept| is_committed_state(kept, &self.newest));
        all.extend(reserves.map(|kept| kept.reserve.snapshot.clone()));
        all.sort_by_key(|manifest| Reverse(manifest.step));
        Ok(all)
    }
}

async fn older_records(store: &Store) -> anyhow::Result<Vec<Arc<CommitRecord>>> {
    let StoreAnswer::Records(listed) = ask(store, StoreRequest::ListRecords).await? else { return Ok(Vec::new()) };
    let mut records = Vec::new();
    for sequence in older_states::records_to_read(&listed) {
        match store.repeat(|| store.answer(StoreRequest::GetRecord(sequence))).await {
            StoreAnswer::Record(record) => records.push(record),
            StoreAnswer::Failed(why) => eprintln!("warning: commit record {sequence} can't be read: {why}"),
            _ => {}
        }
    }
    Ok(records)
}

/// Whether a reserve is of a committed step, and is known to have the state that the members had after it.
fn is_committed_state(kept: &KeptReserve, newest: &CommitRecord) -> bool {
    let Manifest { step, attempt, state_hash, .. } = *kept.reserve.snapshot;
    let is_right = newest.hash_after(step, attempt).map_or(kept.reserve.is_compared, |hash| hash == state_hash);
    kept.is_of(newest) && step <= newest.step && is_right
}

/// What the names of the store's objects show of steps that no record in sight has.
#[derive(Clone, Copy)]
pub enum Unrecorded {
    /// The log shows that this step was committed.
    Committed(Step),
    /// There is data of this step. Its record may be lost, or never have been written.
    Written(Step),
}

pub async fn unrecorded(store: &Store, newest: &CommitRecord) -> anyhow::Result<Option<Unrecorded>> {
    let StoreAnswer::Objects(objects) = ask(store, StoreRequest::ListObjects).await? else { return Ok(None) };
    let ours = objects.keys().filter(|it| it.owner.job == newest.job && it.owner.generation >= newest.last_loss);
    let is_later = |step: &Step| *step > newest.step;
    // What an earlier leader wrote beyond this one's record was dropped at the takeover.
    let current = ours.clone().filter(|it| it.owner >= newest.owner());
    let committed = ours.filter_map(Segment::committed_before).max().filter(is_later);
    if let Some(step) = committed {
        // A running job has gone on since `newest` was read.
        let found = store.repeat(|| store.newest_record()).await?;
        let is_recorded = found.is_some_and(|found| found.record.step >= step);
        return Ok((!is_recorded).then_some(Unrecorded::Committed(step)));
    }
    Ok(current.map(|it| it.step).max().filter(is_later).map(Unrecorded::Written))
}

async fn ask(store: &Store, request: StoreRequest) -> anyhow::Result<StoreAnswer> {
    match store.repeat(|| store.answer(request.clone())).await {
        StoreAnswer::Failed(why) => bail!("the store can't be listed: {why}"),
        answer => Ok(answer),
    }
}
