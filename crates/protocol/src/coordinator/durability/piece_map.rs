//! Where the pieces are on the hosts' disks. What the store has is in `shared/store_health.rs`.
//!
//! A record names the hosts that wrote each part of a snapshot or segment. Which of those copies count depends on the question.
//! No other file asks the fleet who has a writer's disk: a new question is a new row.
//!
//! | [`Counting`] | its host | after a restart of the host | on a failing disk | on a host that leaves |
//! | --- | --- | --- | --- | --- |
//! | `Connected` | has a link | counts | counts | counts |
//! | `Departing` | has a link | counts | counts | only after its notice or goodbye |
//! | `Recent` | was heard in the last 3 s | counts | counts | counts |
//! | `Sources` | was heard in the last second | counts | counts | counts |
//! | `Heard` | is heard | counts | counts | counts |
//! | `HeardAndStaying` | is heard | counts | counts | not after its goodbye |
//! | `Members` | is heard, and is a member | doesn't | counts | counts |
//! | `Working` | is heard | counts | doesn't | counts |
//! | `WorkingAndStaying` | is heard | counts | doesn't | not after its goodbye |
//! | `Writers` | is heard | doesn't | doesn't | counts |
//! | `Protecting` | is heard, or is a member | once it has found its copies | doesn't | not after its goodbye |
//! | `LeftBehind` | is heard, or is a member | once it has found its copies | doesn't | counts |
//! | `Lasting` | is heard | once it has found its copies | doesn't | not after its notice or goodbye |
//!
//! A copy that the record [marks as lost](crate::lost_copy) counts only in the first six rows, since some of its pieces may be left.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::replication::copies::keeps_its_copies;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::{GONE, Peer};
use crate::piece::Replicas;
use crate::saved::Manifest;
use crate::{DiskId, HostId};

/// A slice of a new snapshot is lost once every host that has it has been silent for this long.
const SOURCE_LOST: Duration = ms(1_000);

/// Which copies count. See the table above.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counting {
    /// Those that may be within reach again soon.
    Connected,
    /// Those that are about to go.
    Departing,
    /// Those that `instep recover` would search.
    Recent,
    /// Those for which the copying of a new snapshot still waits.
    Sources,
    /// Those that may be fetched now.
    Heard,
    /// Those that may be fetched once the departing hosts have gone.
    HeardAndStaying,
    /// Those that a new host can fetch, since it knows only the members' addresses.
    Members,
    /// Those that a job which ends now leaves behind.
    Working,
    /// Those that a repair can copy from.
    WorkingAndStaying,
    /// Those that are certain to exist, so that a worker's state need not be saved.
    Writers,
    /// Those on top of which a step may be committed.
    Protecting,
    /// Those on top of which the last steps may be committed, once no member is left.
    LeftBehind,
    /// Those for whose sake a departing host is not needed.
    Lasting,
}

impl Counting {
    /// Every process whose copy of one part counts. For a few parts this is cheaper than a [`PieceMap`].
    pub fn hosts_with<'a>(self, cx: &'a Context, writers: &[HostId]) -> impl Iterator<Item = &'a Peer> {
        writers.iter().filter(move |writer| self.counts_writer(**writer)).flat_map(move |writer| {
            let has_copy = move |peer: &Peer| peer.info().id == *writer || self.counts_earlier_copies(cx, peer);
            cx.fleet.on_disk_of(*writer).filter(move |peer| self.counts_host(cx, peer) && has_copy(peer))
        })
    }

    /// Whether some copy of one part counts.
    pub fn has_part(self, cx: &Context, writers: &[HostId]) -> bool {
        self.hosts_with(cx, writers).next().is_some()
    }

    /// How many of these writers' copies count.
    pub fn count<'a>(self, cx: &Context, writers: impl IntoIterator<Item = &'a HostId>) -> usize {
        writers.into_iter().filter(|writer| self.has_part(cx, &[**writer])).count()
    }

    /// Whether some copy of each part counts.
    pub fn has_snapshot(self, cx: &Context, snapshot: &Manifest) -> bool {
        snapshot.replicas.iter().all(|writers| self.has_part(cx, writers))
    }

    fn counts_writer(self, writer: HostId) -> bool {
        use Counting::*;
        !writer.is_lost() || matches!(self, Connected | Departing | Recent | Sources | Heard | HeardAndStaying)
    }

    fn counts_host(self, cx: &Context, peer: &Peer) -> bool {
        let host = peer.info().id;
        let (is_heard, stays) = (cx.fleet.is_heard(cx.now, host), peer.goodbye.is_none());
        let is_member = || cx.job.membership.host(host).is_some();
        let works = || keeps_its_copies(cx, peer);
        match self {
            Self::Connected => true,
            Self::Departing => peer.is_departing(),
            Self::Recent => cx.since(peer.heard) < GONE,
            Self::Sources => cx.since(peer.heard) < SOURCE_LOST,
            Self::Heard => is_heard,
            Self::HeardAndStaying => is_heard && stays,
            Self::Members => is_heard && is_member(),
            Self::Working | Self::Writers => is_heard && works(),
            Self::WorkingAndStaying => is_heard && stays && works(),
            Self::Protecting => (is_heard || is_member()) && stays && works(),
            Self::LeftBehind => (is_heard || is_member()) && works(),
            Self::Lasting => is_heard && !peer.is_departing() && works(),
        }
    }

    fn counts_earlier_copies(self, cx: &Context, peer: &Peer) -> bool {
        match self {
            Self::Connected | Self::Departing | Self::Recent | Self::Heard | Self::HeardAndStaying => true,
            Self::Sources | Self::Working | Self::WorkingAndStaying => true,
            Self::Members | Self::Writers => false,
            Self::Protecting | Self::LeftBehind | Self::Lasting => {
                peer.beat.has_earlier_copies == Some(cx.job.commit.owner())
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    host: HostId,
    /// What earlier processes wrote to its disk counts too.
    has_earlier_copies: bool,
}

/// The hosts whose copies count, by disk. Making one takes a look at every host.
#[derive(Debug)]
pub struct PieceMap {
    counting: Counting,
    disks: FxHashMap<DiskId, SmallVec<[Holder; 1]>>,
}

impl PieceMap {
    pub fn of(cx: &Context, counting: Counting) -> Self {
        let mut disks = FxHashMap::<_, SmallVec<_>>::default();
        for peer in cx.fleet.iter().filter(|peer| counting.counts_host(cx, peer)) {
            let holder = Holder { host: peer.info().id, has_earlier_copies: counting.counts_earlier_copies(cx, peer) };
            disks.entry(holder.host.disk).or_default().push(holder);
        }
        Self { counting, disks }
    }

    /// The writer itself, or else a later process on its disk.
    fn holder(&self, writer: HostId) -> Option<HostId> {
        let on_disk = self.disks.get(&writer.disk).filter(|_| self.counting.counts_writer(writer))?;
        let itself = on_disk.iter().find(|holder| holder.host == writer);
        itself.or_else(|| on_disk.iter().find(|holder| holder.has_earlier_copies)).map(|holder| holder.host)
    }

    /// The hosts that now have the part which these hosts wrote.
    pub fn holders(&self, writers: &Replicas) -> Replicas {
        let mut hosts: Replicas = writers.iter().filter_map(|writer| self.holder(*writer)).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    pub fn has_part(&self, writers: &Replicas) -> bool {
        writers.iter().any(|writer| self.holder(*writer).is_some())
    }

    pub fn has_snapshot(&self, snapshot: &Manifest) -> bool {
        snapshot.replicas.iter().all(|writers| self.has_part(writers))
    }

    /// Whether every copy counts of every piece that the record needs.
    pub fn has_every_copy(&self, record: &CommitRecord) -> bool {
        record.needed().all(|piece| piece.replicas.iter().all(|writer| self.holder(*writer).is_some()))
    }

    /// Whether the disks have the record's snapshot and all of the log after it.
    pub fn can_rebuild(&self, record: &CommitRecord) -> bool {
        record.needed_replicas().all(|writers| self.has_part(writers))
    }
}

/// Whether the ledger's newest commit record needs a piece of which no copy counts.
pub fn lacks_a_piece(cx: &Context, counting: Counting) -> bool {
    !PieceMap::of(cx, counting).can_rebuild(&cx.job.commit)
}

/// Whether the job has saved no snapshot in its present place, and the hosts that are here have brought its state along.
pub fn is_only_on_disks(cx: &Context) -> bool {
    cx.committed.releases_before().is_none() && !lacks_a_piece(cx, Counting::Heard)
}

/// Whether the store, or else the disks that are here, may lack a piece, so that a worker's state must be saved before it goes.
pub fn is_state_only_in_memory(cx: &Context) -> bool {
    match cx.job.commit.store {
        Some(_) => cx.store_health.has_faults(),
        None => lacks_a_piece(cx, Counting::Writers),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::membership::{HostInfo, HostMembers};
    use crate::message::Roster;

    const WRITER: HostId = HostId { disk: 1, boot: 1 };

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Host {
        Sound,
        Silent,
        SilentMember,
        Restarted,
        RestartedWithCopies,
        Failing,
        Noticed,
        SaidGoodbye,
    }

    fn fleet_of(state: Host) -> Context {
        let has_restarted = matches!(state, Host::Restarted | Host::RestartedWithCopies);
        let host = HostInfo { id: HostId { boot: 1 + u32::from(has_restarted), ..WRITER }, ..HostInfo::default() };
        let mut cx = Context::default();
        cx.connect(host.clone());
        let peer = cx.fleet.get_mut(host.id).unwrap();
        match state {
            Host::Sound | Host::Restarted => {}
            Host::Silent | Host::SilentMember => cx.now += ms(1_000),
            Host::RestartedWithCopies => peer.beat.has_earlier_copies = Some(cx.job.commit.owner()),
            Host::Failing => peer.beat.disk_failing = true,
            Host::Noticed => peer.roster = Some(Roster { has_notice: true, ..Roster::default() }),
            Host::SaidGoodbye => peer.goodbye = Some(cx.now),
        }
        if matches!(state, Host::Sound | Host::SilentMember | Host::RestartedWithCopies) {
            Arc::make_mut(&mut cx.job.membership).hosts = vec![HostMembers { host, members: Vec::new() }].into();
        }
        // A failing disk counts while no other could take its copies.
        let other = HostInfo { id: HostId { disk: 2, boot: 1 }, ..HostInfo::default() };
        cx.connect(other.clone());
        cx.fleet.get_mut(other.id).unwrap().roster = Some(Roster { alive: [1].into(), ..Roster::default() });
        cx
    }

    #[test]
    fn each_row_of_the_table() {
        use Host::*;
        let states = [Sound, Silent, SilentMember, Restarted, RestartedWithCopies, Failing, Noticed, SaidGoodbye];
        let rows: [(Counting, &[Host]); 13] = [
            (Counting::Connected, &[]),
            (Counting::Departing, &[Sound, Silent, SilentMember, Restarted, RestartedWithCopies, Failing]),
            (Counting::Members, &[Silent, SilentMember, Restarted, RestartedWithCopies, Failing, Noticed, SaidGoodbye]),
            (Counting::Recent, &[]),
            (Counting::Sources, &[Silent, SilentMember]),
            (Counting::Heard, &[Silent, SilentMember]),
            (Counting::HeardAndStaying, &[Silent, SilentMember, SaidGoodbye]),
            (Counting::Working, &[Silent, SilentMember, Failing]),
            (Counting::WorkingAndStaying, &[Silent, SilentMember, Failing, SaidGoodbye]),
            (Counting::Writers, &[Silent, SilentMember, Restarted, RestartedWithCopies, Failing]),
            (Counting::Protecting, &[Silent, Restarted, Failing, SaidGoodbye]),
            (Counting::LeftBehind, &[Silent, Restarted, Failing]),
            (Counting::Lasting, &[Silent, SilentMember, Restarted, Failing, Noticed, SaidGoodbye]),
        ];
        for (counting, expected) in rows {
            let is_left_out = |state: &Host| !PieceMap::of(&fleet_of(*state), counting).has_part(&vec![WRITER].into());
            assert_eq!(Vec::from_iter(states.into_iter().filter(is_left_out)), expected, "{counting:?}");
            let lacks_part = |state: &Host| !counting.has_part(&fleet_of(*state), &[WRITER]);
            assert_eq!(Vec::from_iter(states.into_iter().filter(lacks_part)), expected, "{counting:?} without a map");
        }
    }

    #[test]
    fn a_lost_copy_is_a_source_and_protects_nothing() {
        let (cx, writers) = (fleet_of(Host::RestartedWithCopies), vec![HostId::lost(WRITER.disk)].into());
        for (counting, counts) in [(Counting::Heard, true), (Counting::Working, false), (Counting::Protecting, false)] {
            assert_eq!([PieceMap::of(&cx, counting).has_part(&writers), counting.has_part(&cx, &writers)], [counts; 2]);
        }
    }

    #[test]
    fn a_disk_that_two_earlier_processes_wrote_to_is_one_copy() {
        let pieces = PieceMap::of(&fleet_of(Host::RestartedWithCopies), Counting::Protecting);
        assert_eq!(pieces.holders(&vec![WRITER, HostId { boot: 0, ..WRITER }].into()).len(), 1);
    }
}
