//! Working out what can still be rebuilt, for `instep recover`. Every piece that counts is read and checked.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::clock::ms;
use crate::commit::{CommitRecord, RecordId};
use crate::coordinator::{Context, StoreRequest};
use crate::message::{Inventory, ToHost};
use crate::piece::{ObjectName, PieceKey, PieceKind};
use crate::{HostId, Step, Time};

/// Hosts that are still starting get this long to connect before anything is given up.
const ARRIVAL: Duration = ms(3_000);
/// A disk gets this long, and a millisecond for every so many bytes, before it is taken for hung.
const READING: (Duration, u64) = (ms(15_000), 20_000);

#[derive(Clone, Debug)]
pub struct Salvage {
    /// The id of the operator's decision that it is for.
    pub decision: u64,
    /// The record whose pieces are sought.
    pub record: RecordId,
    began: Time,
    deadline: Time,
    asked: BTreeSet<HostId>,
    unanswered: BTreeSet<HostId>,
    unread: BTreeSet<ObjectName>,
    found: BTreeSet<PieceKey>,
}

impl Salvage {
    pub fn begin(cx: &mut Context, decision: u64, record: &CommitRecord, store: Option<&str>) -> Self {
        let bytes = record.needed().map(|location| location.len).fold(0, u64::saturating_add);
        let mut unread = BTreeSet::new();
        if let Some(url) = store {
            unread.extend(record.needed().map(|location| location.object));
            unread.iter().for_each(|object| cx.call_store(url, StoreRequest::ReadObject(*object)));
        }
        let deadline = cx.now + READING.0 + ms(bytes / READING.1);
        let (asked, unanswered, found) = Default::default();
        Self { decision, record: record.id, began: cx.now, deadline, asked, unanswered, unread, found }
    }

    pub fn handle_host(&mut self, host: HostId, pieces: Vec<PieceKey>) {
        self.unanswered.remove(&host);
        self.found.extend(pieces);
    }

    /// The question or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&self, cx: &mut Context, host: HostId) {
        if self.unanswered.contains(&host) {
            cx.send(host, ToHost::ListPieces);
        }
    }

    pub fn handle_object(&mut self, object: ObjectName, pieces: Vec<PieceKey>) {
        self.unread.remove(&object);
        self.found.extend(pieces);
    }

    /// Asks the hosts that have arrived, and returns whether all that can be known is known.
    pub fn is_complete(&mut self, cx: &mut Context) -> bool {
        // Later arrivals are not asked, so that hosts in a crash loop can't prolong this.
        let arriving = cx.since(self.began) < ARRIVAL;
        if arriving {
            for host in cx.fleet.ids().filter(|host| self.asked.insert(*host)).collect::<Vec<_>>() {
                self.unanswered.insert(host);
                cx.send(host, ToHost::ListPieces);
            }
        }
        // A member that died without closing its link stays in the fleet.
        let is_alive = |host: &HostId| cx.fleet.get(*host).is_some_and(|peer| cx.since(peer.heard) < ARRIVAL);
        self.unanswered.retain(|host| is_alive(host) && cx.now < self.deadline);
        let has_waited = !arriving || (cx.config.embedded && !self.asked.is_empty());
        has_waited && self.unanswered.is_empty() && self.unread.is_empty()
    }

    /// The newest state that the pieces give. `None` if the snapshot is not whole.
    pub fn newest_state(&self, record: &CommitRecord) -> Option<Step> {
        match record.needed().find(|location| !self.found.contains(&location.key)) {
            None => record.state(),
            Some(missing) if missing.key.kind == PieceKind::Slice => None,
            Some(missing) => Some(Step(missing.key.step.0.saturating_sub(1))),
        }
    }
}

/// The newest state of `record` that one of a host's workers has, or can reach with the results in the host's memory. A
/// worker that waits for a receipt is a step behind the record on its host's disk.
pub fn newest_in_memory(record: &CommitRecord, host: &Inventory) -> Option<Step> {
    let applied = host.applied?.min(record.step);
    let later = (applied.0..record.step.0).map_while(|before| record.logged(Step(before + 1)));
    let reached = later.take_while(|step| host.held.contains(&step.attempt)).last().map_or(applied, |it| it.step);
    // A record can't be cut back to before its snapshot.
    (reached >= record.snapshot.as_ref()?.step).then_some(reached)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::AttemptId;
    use crate::saved::{AgreedStep, Manifest, Segment};

    #[test]
    fn a_worker_that_is_behind_counts_with_the_results_that_its_host_holds() {
        let attempt = |index| AttemptId { index, hash: 0 };
        let step = |step| Arc::new(AgreedStep { step: Step(step), attempt: attempt(step), ..AgreedStep::default() });
        let segment = Segment { steps: (17..=19).map(step).collect(), last: Step(19), ..Segment::default() };
        let record = CommitRecord {
            step: Step(19),
            snapshot: Some(Arc::new(Manifest { step: Step(16), ..Manifest::default() })),
            log: [Arc::new(segment)].into(),
            ..CommitRecord::default()
        };
        let reached = |applied, held: &[u64]| {
            let held = held.iter().copied().map(attempt).collect();
            let host = Inventory { applied: Some(Step(applied)), held, ..Inventory::default() };
            newest_in_memory(&record, &host).map(|step| step.0)
        };
        assert_eq!([reached(19, &[]), reached(18, &[19]), reached(17, &[18, 19]), reached(21, &[])], [Some(19); 4]);
        assert_eq!([reached(18, &[]), reached(17, &[19]), reached(15, &[17])], [Some(18), Some(17), None]);
    }
}
