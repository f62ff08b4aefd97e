//! One snapshot, from its order until it is saved and proved.
//!
//! It has no deadline. It is given up when a slice has no holder left, when it fails its proof, or when it stands still.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::proof::ReportedHashes;
use super::proof::{Comparison, Copied, Proof, Verdict};
use super::resuming::{Interrupted, PACED_SLICES};
use super::slices::{Lost, Saved, Slices};
use super::sources::{Sources, is_gone};
use crate::audit::Finding;
use crate::clock::ms;
use crate::coordinator::durability::replication::placement::Ring;
use crate::coordinator::durability::store::put_rate::most_writers;
use crate::coordinator::shared::members::is_leaving;
use crate::coordinator::{Context, StoreRequest};
use crate::message::{Order, Sink, SnapshotReport, ToHost, WholeCopyOrder};
use crate::piece::{ObjectName, PIECE_HEADER_BYTES, Replicas};
use crate::saved::{MOST_PARTS, Manifest, slice_count, slice_range};
use crate::transfer::{STALL, is_straggler};
use crate::{HostId, Time, WorkerId};

/// The pause after a put has failed, before any slice is given to another writer.
const RETRY_AFTER: Duration = ms(200);
/// Once every slice is saved, further copies are waited for only until none has come for this long.
const LATE: Duration = ms(2_000);
/// A hash that the members took before their loops got the state may arrive this much later than the copy's.
const EARLIER_HASH_ARRIVES: Duration = ms(600);

/// Why a snapshot is given up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Its bytes are not the step's result. The user's loop may have changed them while they were copied.
    Refuted,
    Drifted(Finding),
    /// Nothing shows that the workers' loops had not borrowed the state.
    MayBeBorrowed,
    /// The workers' hashes don't settle what the result is, and the next step, which would, has not come.
    Unsettled,
    /// Their shares don't settle it, and the next step may be waiting for this snapshot. Hashes of the whole state would.
    NeedsWholeHashes,
    /// Workers have not copied or hashed the state, and have given no sign of doing so.
    Unanswered,
    Other(String),
}

/// What the leader knows of the result of the newest step, besides what is in the ledger.
#[derive(Clone, Copy, Debug)]
pub struct NewestResult {
    /// The hash that the members have reported of it, or have agreed on in the open attempt.
    pub hash: Option<u64>,
    /// Otherwise the sum of their reports, if it covers every block.
    pub unconfirmed: Option<u64>,
    /// How it is compared, which depends on whether a further step is coming.
    pub comparison: Comparison,
    /// Its commit waits for a snapshot. A member that waits for that commit takes no further step.
    pub is_held_back: bool,
}

#[derive(Clone, Debug)]
pub struct Taking {
    /// As far as it is known.
    pub manifest: Manifest,
    /// The whole of it, while the snapshot is saved and proved.
    pub saved: Option<Arc<Manifest>>,
    /// Only a sole survivor's hash has proved it. It may be copied and become the reserve, but no commit record may name it.
    pub is_unconfirmed: bool,
    /// Its bytes had the hash of the step's result when it was last looked at.
    is_proved: bool,
    /// See [`Order::revision`].
    revision: u32,
    /// Each host's order, without its puts.
    orders: BTreeMap<HostId, Order>,
    /// The hosts that are to be sent theirs.
    unsent: BTreeSet<HostId>,
    slices: Slices,
    proof: Proof,
    /// The saved hash of the step's result, as a host remembers it.
    remembered_hash: Option<u64>,
    /// Two workers have copied from states of different sizes.
    do_sizes_differ: bool,
    /// Since when only a hash that is still on its way could prove it.
    unprovable_since: Option<Time>,
    began: Time,
    /// How long it took until half of its slices had reached the store, once they have.
    half_took: Option<Duration>,
    /// When it last made progress.
    moved: Time,
    /// When a host or the store was last seen at work on a slice.
    last_writing: Time,
    /// The last write that failed, unless a slice has been saved since.
    pub write_failure: Option<WriteFailure>,
}

#[derive(Clone, Debug)]
pub struct WriteFailure {
    pub why: String,
    /// When writes began to fail, and when the last one did.
    pub first: Time,
    last: Time,
}

impl Taking {
    /// Sends the orders. With `hold`, the user's loop waits until the slices are copied.
    /// The last snapshot began `since_last` ago.
    pub fn begin(
        cx: &mut Context,
        sources: Sources,
        state_bytes: u64,
        hold: bool,
        since_last: Duration,
        earlier: Option<Interrupted>,
    ) -> Self {
        let given_count = sources.slice_count();
        let Sources { step, copiers, hashers, comparison, old_state, whole_copy } = sources;
        let (random, required) = (cx.random(), cx.sink());
        let mut ring = Ring::new(copiers.iter().map(|(host, _)| host), random);
        let is_paced = earlier.as_ref().is_some_and(|it| it.slices.calls_for_pacing());
        let earlier = earlier.filter(|it| it.slices.is_any_written());
        let (id, count, revision) = match &earlier {
            Some(earlier) => (earlier.manifest.id, earlier.slices.count(), earlier.revision + 1),
            None => {
                let most = if required == Sink::Store { most_writers(since_last) } else { u64::MAX };
                let shares = (ring.len() as u64).min(most).max(if is_paced { PACED_SLICES } else { 1 });
                let count = given_count.unwrap_or_else(|| slice_count(state_bytes, shares));
                (Manifest::new_id(cx.job.commit.id.generation, random), count, 0)
            }
        };
        // A slice that is bound for a store needs a second holder, or the loss of its writer would cost the snapshot.
        let holders = if required == Sink::Store { cx.config.copies.max(2) } else { cx.config.copies };
        let placed: Vec<Replicas> = (0..count.min(MOST_PARTS)).map(|_| ring.place(holders)).collect();
        let mut slices = Slices::new(count, &placed, required);
        if let Some(earlier) = &earlier {
            slices.resume(&earlier.slices);
        }
        if is_paced {
            slices.pace();
        }

        let owner = cx.job.commit.owner();
        let blank =
            Order { owner, snapshot: id, step, revision, count, hold, required, whole_copy, ..Order::default() };
        let mut orders: BTreeMap<HostId, Order> = BTreeMap::new();
        for (host, from) in copiers {
            orders.insert(host.id, Order { slices: slices.awaited_from(host.id), from, ..blank.clone() });
        }
        for (worker, duty) in &hashers {
            orders.entry(worker.host).or_insert_with(|| blank.clone()).hashers.push((worker.serial, *duty));
        }

        let manifest = match &old_state {
            Some(old_state) => old_state.begin_manifest(&cx.job, id),
            None => earlier.map_or_else(|| Manifest::begin(&cx.job, id, step), |it| it.manifest),
        };
        let remembered_hash = old_state
            .filter(|_| cx.job.commit.snapshot.is_some())
            .and_then(|it| it.hash.or(cx.job.hash_of_result(it.step, it.attempt)));
        let proof = Proof::new(comparison, hashers.into_keys());
        let mut taking = Self {
            manifest,
            remembered_hash,
            saved: None,
            is_proved: false,
            is_unconfirmed: false,
            revision,
            unsent: orders.keys().copied().collect(),
            orders,
            slices,
            proof,
            do_sizes_differ: false,
            unprovable_since: None,
            began: cx.now,
            half_took: None,
            moved: cx.now,
            last_writing: cx.now,
            write_failure: None,
        };
        taking.send_orders(cx);
        taking
    }

    fn send_orders(&mut self, cx: &mut Context) {
        for host in std::mem::take(&mut self.unsent) {
            if let Some(order) = self.orders.get(&host) {
                cx.send(host, ToHost::Order(Order { puts: self.slices.puts_of(host), ..order.clone() }));
            }
        }
    }

    /// Lets the hosts free the slices in their memory.
    pub fn end(&self, cx: &mut Context) {
        for host in self.orders.keys() {
            cx.send(*host, ToHost::EndSnapshot(self.manifest.id));
        }
    }

    /// What the next try can go on from. Slices in a store that refuses writes may take the room that the log needs.
    pub fn interrupted(&self) -> Option<Interrupted> {
        let (manifest, slices) = (self.manifest.clone(), self.slices.clone());
        self.write_failure.is_none().then_some(Interrupted { manifest, slices, revision: self.revision })
    }

    /// Whether no worker has passed, and the loops of all may have had the state borrowed.
    pub fn may_all_have_borrowed(&self, finding: &Finding) -> bool {
        self.proof.may_all_have_borrowed(finding)
    }

    pub fn makes_whole_copies(&self) -> bool {
        self.orders.values().next().is_some_and(|order| order.whole_copy == Some(WholeCopyOrder::Make))
    }

    pub fn is_being_written_by(&self, host: HostId) -> bool {
        self.saved.is_none() && self.slices.are_in_memory_of(host)
    }

    /// How long it has been since it was ordered, or since any slice was being written.
    pub fn idle_for(&self, cx: &Context) -> Duration {
        cx.since(self.last_writing)
    }

    pub fn handle_copy_progress(&mut self, now: Time) {
        self.last_writing = now;
    }

    pub fn awaited_workers(&self) -> impl Iterator<Item = WorkerId> {
        self.proof.awaited()
    }

    pub fn involves(&self, host: HostId) -> bool {
        self.saved.is_none() && self.orders.contains_key(&host)
    }

    /// The host may have missed its order, or we its reports. It answers a repeated order with all of those.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.unsent.insert(host);
    }

    pub fn handle_report(&mut self, cx: &mut Context, host: HostId, report: SnapshotReport) {
        let mut has_moved = false;
        match report {
            SnapshotReport::Hashed { serial, hashes, may_be_borrowed } => {
                has_moved = self.proof.handle_answer(WorkerId { host, serial }, hashes, may_be_borrowed);
            }
            SnapshotReport::Copied(copied) => {
                for hashes in copied.slices {
                    has_moved |= self.slices.handle_copied(host, hashes);
                }
                if has_moved {
                    self.do_sizes_differ |= ![0, copied.state_bytes].contains(&self.manifest.bytes);
                    (self.manifest.bytes, self.manifest.model) = (copied.state_bytes, copied.model);
                }
            }
            SnapshotReport::NotCopied(slices) => {
                slices.into_iter().for_each(|index| self.slices.handle_not_copied(host, index));
            }
            SnapshotReport::Written { number, error } => match error {
                _ if !self.slices.handle_written(host, number, error.is_none()) => {}
                Some(error) => self.note_failed_write(cx, host, error.to_string()),
                None if cx.sink() == Sink::Disk => (self.moved, self.write_failure) = (cx.now, None),
                None => {}
            },
        }
        if has_moved {
            self.moved = cx.now;
        }
    }

    /// The store has answered which of the `sought` objects it has, and their sizes.
    pub fn handle_found(&mut self, cx: &mut Context, sought: &[ObjectName], found: &BTreeMap<ObjectName, u64>) {
        let count = self.slices.count();
        for object in sought {
            let range = slice_range(self.manifest.bytes, object.index % count, count);
            let is_found = found.get(object) == Some(&PIECE_HEADER_BYTES.saturating_add(range.end - range.start));
            match self.slices.handle_sought(object.index, is_found) {
                Some(_) if is_found => (self.moved, self.write_failure) = (cx.now, None),
                Some(writer) => self.note_failed_write(cx, writer, "what it wrote is not in the leader's store".into()),
                None => {}
            }
        }
    }

    fn note_failed_write(&mut self, cx: &mut Context, host: HostId, error: String) {
        let why = format!("{} could not save its slices: {error}", cx.fleet.name(host));
        let first = self.write_failure.as_ref().map_or(cx.now, |failure| failure.first);
        self.write_failure = Some(WriteFailure { why, first, last: cx.now });
        let has_store = cx.sink() == Sink::Store;
        let Some(peer) = cx.fleet.get_mut(host) else { return };
        if !has_store {
            // A disk that is nearly full passes its probes, and would be chosen for every further try.
            peer.shun(cx.now);
        } else {
            peer.doubt_store();
        }
    }

    /// Acts on all that has been reported. Workers that are awaited are given `patience` to answer.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        newest: NewestResult,
        reported: &mut dyn ReportedHashes,
        patience: Duration,
    ) -> Result<(), Failure> {
        self.send_orders(cx);
        let silent = self.silent_hosts(cx);
        for worker in Vec::from_iter(self.proof.awaited().filter(|worker| silent.contains(&worker.host))) {
            self.proof.handle_answer(worker, None, false);
        }
        let state_hash = self.proved_hash(cx, newest, reported)?;
        self.is_proved = state_hash.is_some();
        // A saved snapshot needs nothing more from its writers. Its further copies are made from their disks.
        self.saved.take_if(|_| state_hash.is_none());
        if self.saved.is_some() {
            return Ok(());
        }

        let mut lost = silent;
        if cx.sink() == Sink::Disk {
            lost.extend(self.orders.keys().filter(|host| !can_write(cx, **host)));
        }
        self.keep_writing(cx, &lost)?;
        let is_copying = self.slices.awaited().any(|host| !lost.contains(&host));
        let is_writing = self.slices.is_writing(&lost);
        if is_writing {
            self.last_writing = cx.now;
        }
        let has_all_copies = !(is_copying || is_writing) || cx.since(self.moved) >= LATE;
        if has_all_copies && let Some((state_hash, saved)) = state_hash.zip(self.slices.saved(&lost)) {
            let Saved { checksums: hashes, replicas, rewritten } = saved;
            self.saved = Some(Arc::new(Manifest { state_hash, hashes, replicas, rewritten, ..self.manifest.clone() }));
            return Ok(());
        }

        let awaits_workers = is_copying || (state_hash.is_none() && self.proof.awaited().next().is_some());
        let still = cx.since(self.write_failure.as_ref().map_or(self.moved, |it| it.first.max(self.moved)));
        match &self.write_failure {
            _ if is_writing || still < if awaits_workers { patience } else { STALL } => Ok(()),
            _ if awaits_workers => Err(Failure::Unanswered),
            Some(failure) => Err(Failure::Other(failure.why.clone())),
            None if state_hash.is_none() => Err(Failure::Unsettled),
            None => Err(Failure::Other(format!("nothing of it has moved for {} s", STALL.as_secs()))),
        }
    }

    fn holds_loop(&self) -> bool {
        self.orders.values().all(|order| order.hold)
    }

    fn silent_hosts(&self, cx: &Context) -> Lost {
        self.orders.keys().copied().filter(|host| is_gone(cx, *host)).collect()
    }

    /// The hash of the copied state, once that is proved to be the step's result.
    fn proved_hash(
        &mut self,
        cx: &mut Context,
        newest: NewestResult,
        reported: &mut dyn ReportedHashes,
    ) -> Result<Option<u64>, Failure> {
        let (record, step) = (&cx.job, self.manifest.step);
        // A job that has no state yet may still have a hash of one that was given up.
        let saved = record.hash_after(step).filter(|_| record.commit.snapshot.is_some());
        let known = saved.or(self.remembered_hash).or(newest.hash.filter(|_| step == record.agreed));
        let copied = if self.do_sizes_differ { Copied::Differently } else { self.slices.copied() };
        self.is_unconfirmed = false;
        if let Some(audit) = self.proof.answers().filter(|_| known.is_none() && step == record.agreed)
            && let Some(voter) = reported.sole_voter(cx, audit)
        {
            // Nobody would read the saved data, and this snapshot would keep any other from being taken.
            if is_gone(cx, voter.host) {
                return Err(Failure::Other("the only worker that has hashed that step's result is gone".into()));
            }
            // The reserve is copied in its own right, and a replacement may have to save its state.
            let is_reserve = record.reserve.as_ref().is_some_and(|it| it.snapshot.id == self.manifest.id);
            if is_reserve && cx.fleet.get(voter.host).is_some_and(|peer| peer.goodbye.is_some()) {
                return Err(Failure::Other(
                    "no second worker has confirmed it, so it is kept only for `instep recover`".into(),
                ));
            }
            // A step that is coming must first show whether the loop has changed the state, which a replay would undo.
            let is_step_coming = !newest.is_held_back && newest.comparison == Comparison::Shares;
            if !is_step_coming && reported.poll_unconfirmed(cx, audit) {
                self.moved = cx.now;
            }
            self.is_unconfirmed = true;
            if cx.sink() == Sink::Store || !(self.saved.is_some() || is_leaving(cx, voter.host)) {
                return Ok(None);
            }
            return match self.proof.verdict(record, None, copied) {
                Verdict::Proved(hash) => Ok(Some(hash)),
                Verdict::MayBeBorrowed(hash) if newest.unconfirmed == Some(hash) => Ok(Some(hash)),
                Verdict::Refuted if !self.holds_loop() => Err(Failure::Refuted),
                _ => Ok(None),
            };
        }
        if known.is_none()
            && step == record.agreed
            && let Some(tie) = self.proof.tie_with(record, reported)
        {
            // A step that is coming gives the error for a change, which a replay would undo.
            let is_step_coming = self.proof.comparison == Comparison::Shares
                && newest.comparison == Comparison::Shares
                && !newest.is_held_back;
            return if is_step_coming { Ok(None) } else { Err(Failure::Drifted(tie)) };
        }
        match self.proof.verdict(record, known, copied) {
            Verdict::Proved(hash) => Ok(Some(hash)),
            Verdict::MayBeBorrowed(hash) => self.judge_borrowed(cx, newest, hash),
            Verdict::Pending => Ok(None),
            Verdict::Unsettled | Verdict::Refuted
                if newest.is_held_back
                    && step == record.agreed
                    && let Some(finding) = self.proof.disagreement(record) =>
            {
                Err(Failure::Drifted(finding))
            }
            Verdict::Unsettled
                if self.proof.comparison == Comparison::Shares && newest.is_held_back && step == record.agreed =>
            {
                let waited = cx.since(*self.unprovable_since.get_or_insert(cx.now));
                let is_step_overdue = waited >= EARLIER_HASH_ARRIVES + 2 * ms(record.typical_ms.into());
                if is_step_overdue { Err(Failure::NeedsWholeHashes) } else { Ok(None) }
            }
            Verdict::Unsettled if newest.comparison == Comparison::Shares => Ok(None),
            Verdict::Unsettled => Err(Failure::Other("the workers gave no common hash of the state".into())),
            Verdict::Refuted => Err(Failure::Refuted),
            Verdict::Drifted(finding) => Err(Failure::Drifted(finding)),
        }
    }

    /// A state that may be borrowed counts only by a hash from before the loops got it, even if it is the only copy.
    ///
    /// | case | the snapshot |
    /// | --- | --- |
    /// | the members' reports of the result add up to its hash | counts |
    /// | a further step is coming | waits for that step's hash |
    /// | none is | is given up, unless the missing reports arrive |
    fn judge_borrowed(&mut self, cx: &Context, newest: NewestResult, hash: u64) -> Result<Option<u64>, Failure> {
        if self.manifest.step == cx.job.agreed && newest.unconfirmed == Some(hash) {
            return Ok(Some(hash));
        }
        if !newest.is_held_back && newest.comparison == Comparison::Shares {
            return Ok(None);
        }
        let waited = cx.since(*self.unprovable_since.get_or_insert(cx.now));
        if waited < EARLIER_HASH_ARRIVES { Ok(None) } else { Err(Failure::MayBeBorrowed) }
    }

    /// Gives the slices of lost, failed and straggling writers to other holders, and looks for what has been put.
    fn keep_writing(&mut self, cx: &mut Context, lost: &Lost) -> Result<(), Failure> {
        if let Some(holders) = self.slices.beyond_saving(lost) {
            let name = |host: &HostId| cx.fleet.name(*host);
            let why = match &self.write_failure {
                Some(failure) => failure.why.clone(),
                None => format!("a slice was lost with {}", Vec::from_iter(holders.iter().map(name)).join(", ")),
            };
            return Err(Failure::Other(why));
        }
        let Some(url) = cx.config.store.clone() else { return Ok(()) };
        let may_retry = self.write_failure.as_ref().is_none_or(|failure| cx.since(failure.last) >= RETRY_AFTER);
        let can_put = |host| may_retry && !lost.contains(&host) && can_write(cx, host);
        self.half_took = self.half_took.or_else(|| self.slices.is_half_written().then(|| cx.since(self.began)));
        let is_overdue = self.half_took.is_some_and(|took| is_straggler(cx.since(self.began), took));
        let behind = if is_overdue { self.slices.relieve_stragglers(can_put) } else { BTreeSet::new() };
        for (host, objects) in self.slices.assign(lost, |host| can_put(host) && !behind.contains(&host)) {
            cx.send(host, ToHost::PutSlices { snapshot: self.manifest.id, objects });
        }
        let Manifest { owner, step, id, .. } = self.manifest;
        let sought = Vec::from_iter(self.slices.seek().into_iter().map(|index| ObjectName { owner, step, id, index }));
        if !sought.is_empty() {
            cx.call_store(&url, StoreRequest::FindObjects(sought));
        }
        Ok(())
    }
}

fn can_write(cx: &Context, host: HostId) -> bool {
    cx.fleet.get(host).is_some_and(|peer| peer.can_write(cx.sink()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AttemptId;
    use crate::Step;
    use crate::commit::CommitRecord;
    use crate::coordinator::{Config, Coordinator};
    use crate::cursor::Cursor;
    use crate::membership::HostInfo;

    #[test]
    fn snapshots_in_quick_succession_are_spread_over_fewer_of_512_hosts() {
        let slices = |state_bytes, since_last| {
            let mut cx = Coordinator::new(Config { store: Some("s3://bucket".into()), ..Config::default() }).cx;
            Arc::make_mut(&mut cx.job.commit).store.clone_from(&cx.config.store);
            let host = |disk| (HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() }, vec![1]);
            let sources = Sources {
                step: Step(0),
                copiers: (0..512).map(host).collect(),
                hashers: BTreeMap::new(),
                comparison: Comparison::Shares,
                old_state: None,
                whole_copy: None,
            };
            Taking::begin(&mut cx, sources, state_bytes, false, since_last, None).slices.count()
        };
        assert_eq!(slices(1_600 << 20, ms(4_000)), 512);
        assert_eq!(slices(1_600 << 20, ms(200)), 160);
        assert_eq!(slices(16 << 30, ms(200)), 1_024);
    }

    #[test]
    fn a_second_snapshot_of_a_step_that_has_left_the_log_has_that_steps_cursor_and_not_the_newest() {
        let mut cx = Coordinator::new(Config::default()).cx;
        let (attempt, cursor) = (AttemptId { index: 4, hash: 4 }, Cursor { next: 40, ..Cursor::default() });
        let first = Manifest { step: Step(4), attempt, cursor: cursor.clone(), ..Manifest::default() };
        cx.job.commit = Arc::new(CommitRecord { step: Step(4), snapshot: Some(first.into()), ..Default::default() });
        (cx.job.agreed, cx.job.last_agreed.index, cx.job.cursor.next) = (Step(5), 5, 50);
        let copiers = vec![(HostInfo::default(), vec![1])];
        let sources = Sources {
            step: Step(4),
            copiers,
            hashers: BTreeMap::new(),
            comparison: Comparison::Whole,
            old_state: None,
            whole_copy: None,
        };
        let second = Taking::begin(&mut cx, sources, 1, true, Duration::ZERO, None).manifest;
        assert_eq!((second.attempt, second.cursor), (attempt, cursor));
    }
}
