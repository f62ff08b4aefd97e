//! The orders with which hosts copy slices of kept steps. Only a few are under way, so that the steps keep their bandwidth.

use std::collections::BTreeMap;

use crate::HostId;
use crate::coordinator::Context;
use crate::coordinator::durability::piece_map::Counting;
use crate::message::{CopiedPiece, CopyId, CopyOrder, ToHost};
use crate::piece::{Location, ObjectName, PieceKind};

const MOST_ORDERS: usize = 4;
/// While the steps wait for the copies.
const MOST_URGENT_ORDERS: usize = 32;

/// A slice or a part of a kept snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Portion {
    pub snapshot: u64,
    pub index: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Orders {
    /// Names all of them, since a host drops the queued orders of any other name.
    id: Option<u64>,
    issued: u32,
    /// By number, each with its host.
    open: BTreeMap<u32, (HostId, Portion)>,
}

impl Orders {
    pub fn has_room(&self) -> bool {
        self.open.len() < MOST_ORDERS
    }

    pub fn has_room_for_urgent(&self) -> bool {
        self.open.len() < MOST_URGENT_ORDERS
    }

    pub fn is_open(&self, portion: Portion) -> bool {
        self.open.values().any(|(_, open)| *open == portion)
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.open.values().map(|(host, _)| *host)
    }

    /// Has the host copy the slices to its disk, or to that object of the store. All have the same replica hosts.
    pub fn send(
        &mut self,
        cx: &mut Context,
        host: HostId,
        portion: Portion,
        slices: &[Location],
        to_store: Option<ObjectName>,
    ) {
        self.issued = self.issued.wrapping_add(1);
        self.open.insert(self.issued, (host, portion));
        let of = *self.id.get_or_insert_with(|| cx.random());
        let id = CopyId { is_of_kept_step: true, ..CopyId::new(PieceKind::Slice, of, self.issued) };
        let sources = slices.first().into_iter().flat_map(|slice| Counting::Heard.hosts_with(cx, &slice.replicas));
        let sources = sources.map(|peer| peer.info().clone()).collect();
        let pieces = slices.iter().map(CopiedPiece::saved_at).collect();
        cx.send(host, ToHost::Copy(CopyOrder { id, pieces, sources, to_store }));
    }

    /// What the answer is about, if it is to one of these orders.
    pub fn close(&mut self, id: CopyId) -> Option<Portion> {
        self.id.filter(|of| *of == id.of)?;
        self.open.remove(&id.part).map(|(_, portion)| portion)
    }

    pub fn forget_silent(&mut self, cx: &Context) {
        self.open.retain(|_, (host, _)| cx.fleet.is_heard(cx.now, *host));
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.open.retain(|_, (other, _)| *other != host);
    }
}
