//! Copying pieces that this host doesn't have: it fetches them from other hosts, and writes them to its disk.
//!
//! That is how a spare gets its copies of the log and of a snapshot. The job waits for those copies, so a host that
//! can reach none of their sources says so in its heartbeats, and the job then goes on without it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::clock::ms;
use crate::host::{Action, Context, Source, Write, WriteId};
use crate::membership::HostInfo;
use crate::message::{CopyError, CopyId, CopyOrder, StoredAt, ToLeader};
use crate::piece::{Location, PieceKey, PieceKind, Replicas};
use crate::{HostId, Time};

/// No further order is begun while this many bytes of its kind, log or snapshot, are being fetched or written.
const MOST_BYTES: u64 = 128 << 20;
/// The sources of a fetch that has taken this long are probed.
const PROBE_AFTER: Duration = ms(500);
/// The host is cut off once its probes have had no answer for this long.
const CUT_OFF_AFTER: Duration = ms(1_000);
/// A host that nothing reaches says so this soon, which is before any other host blames itself for not reaching it.
pub const MISSES_LEADER_AFTER: Duration = ms(700);
/// So many members are probed beside the sources, which may have died.
const PROBED_MEMBERS: usize = 3;

#[derive(Clone, Debug)]
struct Begun {
    order: CopyOrder,
    /// `None` once the pieces are being written.
    fetching_since: Option<Time>,
    /// How many fetches are under way. The first to succeed counts.
    fetches: u32,
}

/// Hosts that are being probed, beside a few members. An answer from any of them, or from any member, ends that.
#[derive(Clone, Debug, Default)]
struct Probing {
    sources: Vec<HostInfo>,
    first_probed: BTreeMap<HostId, Time>,
}

/// The leader's orders to copy pieces, as far as they are not answered yet.
#[derive(Clone, Debug, Default)]
pub struct Copying {
    queued: VecDeque<CopyOrder>,
    begun: BTreeMap<CopyId, Begun>,
    probing: Option<Probing>,
}

impl Copying {
    pub fn handle_order(&mut self, cx: &mut Context, order: CopyOrder) {
        // The leader saves one segment and one snapshot at a time, so it has given up any earlier one.
        self.queued
            .retain(|old| !old.id.shares_queue_with(order.id) || (old.id.of == order.id.of && old.id != order.id));
        match self.begun.get_mut(&order.id) {
            Some(begun) => begun.fetch_from_new_sources(cx, order),
            None => self.queued.push_back(order),
        }
        self.begin_next(cx);
    }

    fn begin_next(&mut self, cx: &mut Context) {
        while let Some(index) = self.queued.iter().position(|order| self.has_room_for(order))
            && let Some(order) = self.queued.remove(index)
        {
            if order.to_store.is_none() && cx.disk.is_failing(cx.now) {
                cx.send(ToLeader::Copied { id: order.id, error: Some(CopyError::Write("its disk is failing".into())) });
                continue;
            }
            cx.out.push_back(fetch(&order));
            self.begun.insert(order.id, Begun { order, fetching_since: Some(cx.now), fetches: 1 });
        }
    }

    fn has_room_for(&self, order: &CopyOrder) -> bool {
        let alike = self.begun.values().filter(|begun| begun.order.id.shares_queue_with(order.id));
        alike.map(|begun| begun.order.bytes()).fold(0, u64::saturating_add) < MOST_BYTES
    }

    pub fn is_fetching(&self, id: CopyId) -> bool {
        self.begun.get(&id).is_some_and(|begun| begun.fetching_since.is_some())
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, id: CopyId, outcome: Result<(), String>) {
        let Some(Begun { order, fetching_since: fetching_since @ Some(_), fetches }) = self.begun.get_mut(&id) else {
            return;
        };
        if let Err(missing) = outcome {
            *fetches -= 1;
            if *fetches > 0 {
                return;
            }
            let sources = std::mem::take(&mut order.sources);
            // The orders that wait for the same sources would fail a few at a time. The leader may know of others by now.
            let has_other_source = |order: &CopyOrder| order.sources.iter().any(|source| !sources.contains(source));
            let (kept, hopeless) =
                self.queued.drain(..).partition(|it| !it.id.shares_queue_with(id) || has_other_source(it));
            self.queued = kept;
            for CopyOrder { id, .. } in hopeless {
                cx.send(ToLeader::Copied { id, error: Some(CopyError::Fetch(missing.clone())) });
            }
            self.probe(cx, sources);
            return self.end(cx, id, Some(CopyError::Fetch(missing)));
        }
        *fetching_since = None;
        let pieces = order.pieces.iter().map(|piece| (piece.key, Source::Fetched)).collect();
        let to_store = order.to_store;
        cx.write(Write { id: WriteId::Copy(id), pieces, to_disk: to_store.is_none(), to_store }, order.bytes());
    }

    pub fn handle_written(&mut self, cx: &mut Context, id: CopyId, error: Option<String>) {
        if let Some(begun) = self.begun.get(&id).filter(|_| error.is_none()) {
            begun.order.pieces.iter().for_each(|piece| cx.lost_pieces.handle_copied(piece.key));
        }
        self.end(cx, id, error.map(CopyError::Write));
    }

    /// The leader has given these snapshots up.
    pub fn handle_discarded(&mut self, snapshots: &[u64]) {
        let is_discarded = |key: PieceKey| key.kind == PieceKind::Slice && snapshots.contains(&key.origin);
        self.queued.retain(|order| !order.pieces.iter().any(|piece| is_discarded(piece.key)));
    }

    /// The write was of such a snapshot, so nobody waits for an answer.
    pub fn handle_dropped(&mut self, cx: &mut Context, id: CopyId) {
        self.begun.remove(&id);
        self.begin_next(cx);
    }

    fn end(&mut self, cx: &mut Context, id: CopyId, error: Option<CopyError>) {
        self.begun.remove(&id);
        cx.send(ToLeader::Copied { id, error });
        self.begin_next(cx);
    }

    /// Begins to probe these hosts, in place of any other sources.
    pub fn probe(&mut self, cx: &mut Context, sources: Vec<HostInfo>) {
        let probing = self.probing.get_or_insert_default();
        if probing.sources != sources {
            probing.sources = sources;
            probing.send(cx);
        }
    }

    pub fn do_chores(&mut self, cx: &mut Context) {
        self.probing.iter_mut().for_each(|probing| probing.send(cx));
        let is_slow = |begun: &&Begun| begun.fetching_since.is_some_and(|since| cx.since(since) >= PROBE_AFTER);
        if let Some(slow) = self.begun.values().find(is_slow) {
            self.probe(cx, slow.order.sources.clone());
        }
    }

    pub fn handle_peer_reached(&mut self, cx: &Context, peer: HostId) {
        let is_member = cx.job.membership.host(peer).is_some();
        self.probing.take_if(|probing| is_member || probing.first_probed.contains_key(&peer));
    }

    /// The hosts that have been probed in vain for a while.
    pub fn unreached(&self, cx: &Context) -> Vec<HostId> {
        let probed = self.probing.iter().flat_map(|probing| &probing.first_probed);
        probed.filter(|(_, since)| cx.since(**since) >= CUT_OFF_AFTER).map(|(host, _)| *host).collect()
    }
}

impl Begun {
    /// The order is repeated. If it names other sources, the first ones may be dead, which would take seconds to show.
    fn fetch_from_new_sources(&mut self, cx: &mut Context, mut repeated: CopyOrder) {
        repeated.sources.retain(|source| !self.order.sources.contains(source));
        if self.fetching_since.is_some() && !repeated.sources.is_empty() {
            cx.out.push_back(fetch(&repeated));
            self.order.sources.append(&mut repeated.sources);
            self.fetches += 1;
        }
    }
}

fn fetch(order: &CopyOrder) -> Action {
    let replicas: Replicas = order.sources.iter().map(|source| source.id).collect();
    let pieces = order.pieces.iter().map(|piece| {
        let StoredAt { object, offset } = piece.stored.unwrap_or_default();
        Location { key: piece.key, len: piece.len, hash: piece.hash, replicas: replicas.clone(), object, offset }
    });
    Action::FetchCopy { id: order.id, pieces: pieces.collect(), peers: order.sources.clone() }
}

impl Probing {
    fn send(&mut self, cx: &mut Context) {
        let members = cx.job.membership.hosts.iter().map(|crew| &crew.host);
        let others = members.filter(|host| host.id != cx.info.id && !self.sources.contains(host));
        let before = std::mem::take(&mut self.first_probed);
        // A host that has restarted is among its own sources, and reaching itself would show nothing.
        let sources = self.sources.iter().filter(|host| host.id != cx.info.id);
        for host in sources.chain(others.take(PROBED_MEMBERS)) {
            self.first_probed.insert(host.id, before.get(&host.id).copied().unwrap_or(cx.now));
            cx.out.push_back(Action::ProbePeer(host.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::CopiedPiece;
    use crate::piece::ObjectName;

    fn order(kind: PieceKind, of: u64, part: u32) -> CopyOrder {
        let piece = CopiedPiece { key: ObjectName::default().probe_key(), len: MOST_BYTES, hash: None, stored: None };
        let source = HostInfo { id: HostId { disk: 7, boot: 0 }, ..HostInfo::default() };
        CopyOrder { id: CopyId::new(kind, of, part), pieces: vec![piece], sources: vec![source], to_store: None }
    }

    fn fetches(cx: &mut Context) -> Vec<(u64, u32)> {
        let fetch = |action| if let Action::FetchCopy { id, .. } = action { Some((id.of, id.part)) } else { None };
        cx.out.drain(..).filter_map(fetch).collect()
    }

    #[test]
    fn a_large_snapshot_is_copied_part_by_part_and_holds_up_neither_the_log_nor_its_successor() {
        let (mut cx, mut copying) = (Context::default(), Copying::default());
        (0..3).for_each(|part| copying.handle_order(&mut cx, order(PieceKind::Slice, 1, part)));
        copying.handle_order(&mut cx, order(PieceKind::Shard, 2, 0));
        assert_eq!(fetches(&mut cx), [(1, 0), (2, 0)]);

        copying.handle_order(&mut cx, order(PieceKind::Slice, 3, 0));
        let first = order(PieceKind::Slice, 1, 0).id;
        copying.handle_fetched(&mut cx, first, Ok(()));
        assert_eq!(fetches(&mut cx), []);
        copying.handle_written(&mut cx, first, None);
        assert_eq!(fetches(&mut cx), [(3, 0)]);
    }

    #[test]
    fn a_repeated_order_fails_only_once_its_old_and_its_new_sources_have() {
        let (mut cx, mut copying) = (Context::default(), Copying::default());
        let mut order = order(PieceKind::Slice, 1, 0);
        for disk in [7, 7, 8] {
            order.sources[0].id.disk = disk;
            copying.handle_order(&mut cx, order.clone());
        }
        assert_eq!(fetches(&mut cx).len(), 2);
        for is_last in [false, true] {
            copying.handle_fetched(&mut cx, order.id, Err("it".into()));
            assert_eq!(copying.begun.is_empty(), is_last);
        }
    }

    #[test]
    fn a_host_that_is_its_own_source_does_not_probe_itself() {
        let mut cx = Context::default();
        let sources = vec![cx.info.clone()];
        Copying::default().probe(&mut cx, sources);
        assert!(cx.out.is_empty());
    }

    #[test]
    fn a_failed_fetch_cuts_the_host_off_only_while_its_sources_do_not_answer() {
        let (mut cx, mut copying) = (Context::default(), Copying::default());
        let order = order(PieceKind::Shard, 1, 0);
        copying.handle_order(&mut cx, order.clone());
        copying.handle_fetched(&mut cx, order.id, Err("it".into()));
        assert!(cx.out.contains(&Action::ProbePeer(order.sources[0].clone())) && copying.unreached(&cx).is_empty());
        cx.now += CUT_OFF_AFTER;
        assert_eq!(copying.unreached(&cx), [order.sources[0].id]);

        // A host that has only just been named has had no time to answer.
        let other = HostInfo { id: HostId { disk: 8, boot: 0 }, ..HostInfo::default() };
        copying.probe(&mut cx, vec![order.sources[0].clone(), other]);
        assert_eq!(copying.unreached(&cx), [order.sources[0].id]);
        copying.handle_peer_reached(&cx, order.sources[0].id);
        assert!(copying.unreached(&cx).is_empty());
    }
}
