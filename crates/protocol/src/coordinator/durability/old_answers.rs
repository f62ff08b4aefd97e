//! Asserts that the map of pieces and the list of wanted ones give the answers of the predicates that they are to replace.

use super::piece_map::{Counting, PieceMap};
use super::replication::copies::{self, Protection};
use super::replication::staying::staying_copies;
use super::{Durability, Snapshots};
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::{GONE, Peer};

impl Durability {
    pub fn assert_old_answers(&self, cx: &Context, snapshots: &Snapshots) {
        self.deleter.assert_old_answers(
            cx,
            &self.ids_being_saved(snapshots),
            snapshots.taking_id(),
            self.proposed_snapshot,
        );
        let (commit, reserve) = (&cx.job.commit, cx.job.reserve.iter().flat_map(|it| &it.snapshot.replicas));
        let parts = std::collections::BTreeSet::from_iter(
            commit.needed_replicas().chain(cx.committed.needed_replicas()).chain(reserve),
        );
        let heard = |peer: &Peer| cx.fleet.is_heard(cx.now, peer.info().id);
        let counts = |peer: &Peer| copies::counts(cx, peer.info().id);
        for part in parts {
            let peers = || part.iter().flat_map(|host| cx.fleet.on_disk_of(*host));
            let old = [
                (Counting::Recent, peers().any(|peer| cx.since(peer.heard) < GONE)),
                (Counting::Heard, peers().any(heard)),
                (Counting::HeardAndStaying, peers().any(|peer| heard(peer) && peer.goodbye.is_none())),
                (Counting::Working, peers().any(counts)),
                (Counting::WorkingAndStaying, peers().any(|peer| counts(peer) && peer.goodbye.is_none())),
                (Counting::Writers, part.iter().any(|host| copies::counts(cx, *host))),
            ];
            for (counting, old) in old {
                assert_eq!(PieceMap::of(cx, counting).has_part(part), old, "{counting:?}");
            }
            assert_eq!(PieceMap::of(cx, Counting::Lasting).holders(part), staying_copies(cx, part), "Lasting");
        }
        if commit.releases_before().is_some() {
            let pieces = PieceMap::of(cx, Counting::Protecting);
            let fewest = commit.needed_replicas().map(|part| pieces.holders(part).len() as u32).min();
            assert_eq!(fewest.unwrap_or(0), Protection::of(cx).copies, "Protecting");
        }
    }
}
