use super::*;
use crate::membership::{HostInfo, HostMembers, Member, Proposal};
use crate::{DiskId, HostId, WorkerId};

/// Names are scrambled, so that every change shifts the ranks of many hosts.
fn joined_by(membership: &Membership, disks: Range<DiskId>, zones: u32) -> Membership {
    let joiner = |disk: DiskId| {
        let (name, zone) = (disk.wrapping_mul(2_654_435_761).to_string(), (disk % zones).to_string());
        let host = HostInfo { id: HostId { disk, boot: 0 }, name, zone, ..HostInfo::default() };
        HostMembers { host, members: vec![Member { serial: 1, batch: 1, ..Member::default() }] }
    };
    membership.changed_by(&Proposal { join: disks.map(joiner).collect(), ..Proposal::default() })
}

fn left_by(membership: &Membership, index: usize) -> Membership {
    let leave = [WorkerId { host: membership.hosts[index].host.id, serial: 1 }].into();
    membership.changed_by(&Proposal { leave, ..Proposal::default() })
}

fn links(membership: &Membership) -> BTreeSet<(HostId, HostId)> {
    let (grid, id) = (Grid::of(membership, Shape::default()), |index: usize| membership.hosts[index].host.id);
    let of_host = |me| grid.peers(me).into_iter().map(move |peer| (id(me), id(peer)));
    let both_ways = BTreeSet::from_iter((0..membership.hosts.len()).flat_map(of_host));
    assert!(both_ways.iter().all(|(a, b)| both_ways.contains(&(*b, *a))));
    both_ways.into_iter().filter(|(a, b)| a < b).collect()
}

/// The new links after each of 60 changes, in ascending order.
fn new_links(membership: &mut Membership, change: impl Fn(&Membership, u32) -> Membership) -> Vec<usize> {
    let (mut before, mut counts) = (links(membership), Vec::new());
    for nth in 0..60 {
        *membership = change(membership, nth);
        let after = links(membership);
        counts.push(after.difference(&before).count());
        before = after;
    }
    counts.sort_unstable();
    counts
}

#[test]
fn a_loss_or_a_join_among_a_thousand_hosts_makes_few_new_links() {
    for zones in [1, 3] {
        let mut membership = joined_by(&Membership::default(), 0..1_000, zones);
        assert!(links(&membership).len() < 7_500);
        let losses = new_links(&mut membership, |before, nth| left_by(before, nth as usize * 131 % 900));
        let joins = new_links(&mut membership, |before, nth| joined_by(before, 1_000 + nth..1_001 + nth, zones));
        for counts in [losses, joins] {
            println!("{zones} zones: {counts:?}");
            // One change in 36 makes or dissolves a circle of the second level in each of six columns.
            assert!(counts[30] <= 25 && counts[55] <= 100 && counts[59] <= 240);
        }
    }
}

#[test]
fn a_hole_is_filled_by_a_joiner_or_else_from_the_last_slot_of_its_own_zone() {
    let slots = |membership: &Membership| -> Vec<Vec<DiskId>> {
        let disks = |zone: Vec<usize>| zone.into_iter().map(|index| membership.hosts[index].host.id.disk).collect();
        membership.slots.by_zone(&membership.hosts).into_iter().map(disks).collect()
    };
    let all = (0..8).fold(Membership::default(), |before, disk| joined_by(&before, disk..disk + 1, 2));
    assert_eq!(slots(&all), [[0, 2, 4, 6], [1, 3, 5, 7]]);
    let lost = HostId { disk: 2, boot: 0 };
    assert_eq!(slots(&left_by(&all, all.hosts.index_of(lost).unwrap())), [vec![0, 6, 4], vec![1, 3, 5, 7]]);
    let join = joined_by(&Membership::default(), 8..9, 2).hosts.to_vec();
    let swap = Proposal { join, leave: [WorkerId { host: lost, serial: 1 }].into(), ..Proposal::default() };
    assert_eq!(slots(&all.changed_by(&swap)), [[0, 8, 4, 6], [1, 3, 5, 7]]);
}

#[test]
fn a_few_hosts_sum_in_rank_order_whatever_their_slots() {
    let circles = Grid::new(vec![vec![2, 0, 1]], Shape::default()).circles(2, 0);
    assert_eq!(Vec::from_iter(circles.iter().map(|it| (&it.hosts[..], it.my_seat))), [(&[0, 1, 2][..], 2)]);
}
