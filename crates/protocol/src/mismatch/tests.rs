//! Who is named when members disagree.

use std::sync::Arc;

use super::*;
use crate::HostId;
use crate::job_state::JobState;
use crate::membership::{HostInfo, HostMembers, Member};
use crate::rollout::Version;
use crate::tensor::{DType, Op};

/// A job with one host for each letter. A small letter is a newcomer.
pub fn record(members: &str) -> JobState {
    let crew = |disk| HostMembers {
        host: HostInfo {
            id: HostId { disk, boot: 0 },
            address: String::new(),
            name: format!("host-{disk}"),
            ..HostInfo::default()
        },
        members: vec![Member { serial: 1, batch: 1, ..Member::default() }],
    };
    let membership =
        Membership { epoch: Epoch(1), hosts: (0..members.len() as u32).map(crew).collect(), ..Membership::default() };
    let letters = membership.workers().zip(members.chars());
    let newcomers = letters.filter(|(_, letter)| letter.is_lowercase()).map(|(worker, _)| worker).collect();
    JobState { membership: Arc::new(membership), newcomers, ..JobState::default() }
}

/// The same, where each of the members from rank `old` on has another version, which is proved or is on trial.
pub fn rollout(members: &str, old: usize, is_proved: bool) -> JobState {
    let (mut job, new) = (record(members), Version::of(Some("new")));
    let mut crews = job.membership.hosts.to_vec();
    crews[old..].iter_mut().for_each(|crew| crew.host.version = new);
    job.trials = crews[old..].iter().flat_map(HostMembers::workers).filter(|_| !is_proved).map(|it| (it, 5)).collect();
    job.standing.proved = [Version::default()].into_iter().chain(is_proved.then_some(new)).collect();
    Arc::make_mut(&mut job.membership).hosts = crews.into();
    job.count_non_voters();
    job
}

/// Each letter is a member, as in [`record`], and stands for the shape that it has submitted. But `x` has submitted
/// shape `a` and an extra tensor, and `z` is late. Returns the mismatch, and whether it is settled.
pub fn judge(members: &str) -> (Mismatch, bool) {
    let mut catalogue = Catalogue::default();
    let mut submit = |name: &str, letter: char| {
        let signature =
            Signature { name: name.into(), dtype: DType::F32, op: Op::Sum, shape: vec![letter as u64].into() };
        catalogue.insert(Arc::new(signature.clone()));
        signature.key()
    };
    let act = |letter| match letter {
        'z' => Submissions::default(),
        'x' => Submissions {
            submitted: vec![submit("w", 'a'), submit("loss", 'a')],
            phase: WorkerPhase::Closed,
            tenure: None,
        },
        _ => Submissions { submitted: vec![submit("w", letter)], phase: WorkerPhase::Closed, tenure: None },
    };
    let submissions: Vec<Submissions> = members.to_lowercase().chars().map(act).collect();
    let record = record(members);
    let submissions: Vec<&Submissions> = submissions.iter().collect();
    let case = Case::new(&record, &submissions, &catalogue).unwrap();
    let mismatch = case.judge().unwrap();
    let settled = case.is_settled(&mismatch);
    (mismatch, settled)
}

#[test]
fn veterans_outweigh_newcomers_and_then_numbers_decide() {
    let table = [
        ("AAB", "2"),
        ("aab", "2"),
        ("AB", "0-1"),
        ("ab", "0-1"),
        ("Ab", "1"),
        ("bbbA", "0-2"),
        ("ABb", "0"),
        ("AABbb", "2-4"),
        ("ABc", "0-2"),
        ("ABZZ", "0-1"),
        ("Axxx", "1-3"),
    ];
    for (members, named) in table {
        let (mismatch, _) = judge(members);
        assert_eq!(spans(&mismatch.ranks), named, "{members}");
        assert!(mismatch.workers.iter().map(|worker| Rank(worker.host.disk)).eq(mismatch.ranks), "{members}");
    }
}

#[test]
fn the_kind_is_told_from_the_side_of_the_leading_group() {
    assert_eq!([judge("Axxx").0.kind, judge("Xaaa").0.kind], [Kind::Extra, Kind::Missing]);
}

#[test]
fn the_blame_is_settled_once_the_late_members_cannot_change_it() {
    for (members, settled) in [("AAABZ", true), ("AABZ", false), ("ABZ", false), ("Abzz", true), ("aabZ", false)] {
        assert_eq!(judge(members).1, settled, "{members}");
    }
}
