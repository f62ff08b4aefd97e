//! Copying pieces that this host doesn't have: it fetches them from other hosts, and writes them to its disk.
//!
//! That is how a spare gets its copies of the log and of a snapshot. The job waits for those copies, so a host that
//! can reach none of their sources says so in its heartbeats, and the job then goes on without it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Action, Context, Source, Write, WriteId};
use crate::clock::ms;
use crate::membership::HostInfo;
use crate::message::{CopyError, CopyId, CopyOrder, StoredAt, ToLeader};
use crate::piece::{Location, Replicas};
use crate::{HostId, Time};

/// No further order is begun while this many bytes of its kind, log or snapshot, are being fetched or written.
const MOST_BYTES: u64 = 128 << 20;
/// The sources of a fetch that has taken this long are probed.
const PROBE_AFTER: Duration = ms(500);
/// The host is cut off once its probes have had no answer for this long.
const CUT_OFF_AFTER: Duration = ms(1_000);
/// So many members are probed beside the sources, which may have died.
const PROBED_MEMBERS: usize = 3;

#[derive(Clone, Debug)]
struct Begun {
    order: CopyOrder,
    /// `None` once the pieces are being written.
    fetching_since: Option<Time>,
}

/// Hosts that are being probed, and since when. An answer from any of them, or from any member, ends that.
#[derive(Clone, Debug)]
struct Probing {
    hosts: Vec<HostInfo>,
    since: Time,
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
        self.queued.retain(|old| old.id.kind != order.id.kind || (old.id.of == order.id.of && old.id != order.id));
        if !self.begun.contains_key(&order.id) {
            self.queued.push_back(order);
        }
        self.begin_next(cx);
    }

    fn begin_next(&mut self, cx: &mut Context) {
        while let Some(index) = self.queued.iter().position(|order| self.has_room_for(order))
            && let Some(order) = self.queued.remove(index)
        {
            if cx.disk.is_failing(cx.now) {
                cx.send(ToLeader::Copied { id: order.id, error: Some(CopyError::Write("its disk is failing".into())) });
                continue;
            }
            let replicas: Replicas = order.sources.iter().map(|source| source.id).collect();
            let pieces = order.pieces.iter().map(|piece| {
                let StoredAt { object, offset } = piece.stored.unwrap_or_default();
                Location {
                    key: piece.key,
                    len: piece.len,
                    hash: piece.hash,
                    replicas: replicas.clone(),
                    object,
                    offset,
                }
            });
            cx.out.push_back(Action::FetchCopy {
                id: order.id,
                pieces: pieces.collect(),
                peers: order.sources.clone(),
            });
            self.begun.insert(order.id, Begun { order, fetching_since: Some(cx.now) });
        }
    }

    fn has_room_for(&self, order: &CopyOrder) -> bool {
        let alike = self.begun.values().filter(|begun| begun.order.id.kind == order.id.kind);
        alike.map(|begun| begun.order.bytes()).fold(0, u64::saturating_add) < MOST_BYTES
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, id: CopyId, outcome: Result<(), String>) {
        let Some(Begun { order, fetching_since }) = self.begun.get_mut(&id) else { return };
        if let Err(missing) = outcome {
            let sources = std::mem::take(&mut order.sources);
            self.probe(cx, sources);
            return self.end(cx, id, Some(CopyError::Fetch(missing)));
        }
        *fetching_since = None;
        let pieces = order.pieces.iter().map(|piece| (piece.key, Source::Fetched)).collect();
        cx.write(Write { id: WriteId::Copy(id), pieces, to_disk: true, to_store: None }, order.bytes());
    }

    pub fn handle_written(&mut self, cx: &mut Context, id: CopyId, error: Option<String>) {
        self.end(cx, id, error.map(CopyError::Write));
    }

    fn end(&mut self, cx: &mut Context, id: CopyId, error: Option<CopyError>) {
        self.begun.remove(&id);
        cx.send(ToLeader::Copied { id, error });
        self.begin_next(cx);
    }

    /// Begins to probe these hosts, in place of any others.
    pub fn probe(&mut self, cx: &mut Context, hosts: Vec<HostInfo>) {
        match &mut self.probing {
            // The pieces were to come from the store.
            _ if hosts.is_empty() => {}
            Some(probing) => probing.hosts = hosts,
            None => {
                self.probing = Some(Probing { hosts, since: cx.now });
                self.send_probes(cx);
            }
        }
    }

    fn send_probes(&self, cx: &mut Context) {
        let probes = self.probing.iter().flat_map(|probing| probing.targets(cx)).cloned().map(Action::ProbePeer);
        let probes: Vec<Action> = probes.collect();
        cx.out.extend(probes);
    }

    pub fn do_chores(&mut self, cx: &mut Context) {
        self.send_probes(cx);
        let is_slow = |begun: &&Begun| begun.fetching_since.is_some_and(|since| cx.since(since) >= PROBE_AFTER);
        if let Some(slow) = self.begun.values().find(is_slow) {
            self.probe(cx, slow.order.sources.clone());
        }
    }

    pub fn handle_peer_reached(&mut self, cx: &Context, peer: HostId) {
        let is_member = cx.record.membership.crew(peer).is_some();
        self.probing.take_if(|probing| is_member || probing.hosts.iter().any(|host| host.id == peer));
    }

    /// The hosts that are being probed, once none of them has answered for a while.
    pub fn unreached(&self, cx: &Context) -> Vec<HostId> {
        let probing = self.probing.iter().filter(|probing| cx.since(probing.since) >= CUT_OFF_AFTER);
        probing.flat_map(|probing| probing.targets(cx)).map(|host| host.id).collect()
    }
}

impl Probing {
    fn targets<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a HostInfo> {
        let members = cx.record.membership.crews.iter().map(|crew| &crew.host);
        let others = members.filter(|host| host.id != cx.id() && !self.hosts.contains(host));
        self.hosts.iter().chain(others.take(PROBED_MEMBERS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::CopiedPiece;
    use crate::piece::{ObjectName, PieceKind};

    fn order(kind: PieceKind, of: u64, part: u32) -> CopyOrder {
        let piece = CopiedPiece { key: ObjectName::default().probe_key(), len: MOST_BYTES, hash: None, stored: None };
        let source = HostInfo { id: HostId { disk: 7, boot: 0 }, ..HostInfo::default() };
        CopyOrder { id: CopyId { kind, of, part }, pieces: vec![piece], sources: vec![source] }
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
    fn a_failed_fetch_cuts_the_host_off_only_while_its_sources_do_not_answer() {
        let (mut cx, mut copying) = (Context::default(), Copying::default());
        let order = order(PieceKind::Shard, 1, 0);
        copying.handle_order(&mut cx, order.clone());
        copying.handle_fetched(&mut cx, order.id, Err("it".into()));
        assert!(cx.out.contains(&Action::ProbePeer(order.sources[0].clone())) && copying.unreached(&cx).is_empty());
        cx.now += CUT_OFF_AFTER;
        assert_eq!(copying.unreached(&cx), [order.sources[0].id]);
        copying.handle_peer_reached(&cx, order.sources[0].id);
        assert!(copying.unreached(&cx).is_empty());
    }
}
