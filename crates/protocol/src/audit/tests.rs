//! What the leader concludes from the members' hashes.

use std::sync::Arc;

use super::*;
use crate::commit::ResultHash;
use crate::membership::{HostInfo, HostMembers, Member, Membership};
use crate::saved::{Manifest, part_hash};
use crate::{HostId, Serial};

/// A state, with one word for each block.
type State = Vec<u64>;

fn hash(state: &State, blocks: Range<u64>) -> u64 {
    blocks.map(|block| part_hash(block, &state[block as usize].to_le_bytes())).fold(0, u64::wrapping_add)
}

fn whole(state: &State) -> u64 {
    hash(state, 0..state.len() as u64)
}

fn with_flipped(block: usize, mut state: State) -> State {
    state[block] ^= 1;
    state
}

fn worker(serial: usize) -> WorkerId {
    WorkerId { host: HostId::default(), serial: serial as Serial }
}

/// A job after step 10, whose last `newcomers` members have just joined.
fn job(members: usize, newcomers: usize) -> JobState {
    let crew = (0..members).map(|serial| Member { serial: serial as Serial, batch: 1, ..Member::default() }).collect();
    let crews = vec![HostMembers { host: HostInfo::default(), members: crew }];
    JobState {
        membership: Arc::new(Membership { hosts: crews.into(), ..Membership::default() }),
        newcomers: (members - newcomers..members).map(worker).collect(),
        agreed: Step(10),
        ..JobState::default()
    }
}

/// The hashes of the first members, one for each state.
fn audit(job: &JobState, states: &[State]) -> Audit {
    let mut audit = Audit::default();
    for (serial, (duty, state)) in Duty::of_all(job).zip(states).enumerate() {
        let plan = Plan::new(job.agreed.next(), duty, state.len() as u64);
        audit.add(worker(serial), plan.hashes(state.len() as u64, |blocks| hash(state, blocks)));
    }
    audit
}

/// Runs the attempt again with whole hashes if it must, as the leader does.
fn judge(job: &JobState, states: &[State]) -> Finding {
    match audit(job, states).judge(job) {
        Finding::Disputed => {
            let again = JobState { cause: Some(Cause::Audit), ..job.clone() };
            audit(&again, states).judge(&again)
        }
        finding => finding,
    }
}

#[test]
fn the_shares_add_up_to_the_hash_of_the_whole_state_with_two_votes_for_every_block() {
    for (members, blocks) in (1..=12).chain([513]).flat_map(|members| [1, 3, 48, 1000].map(|blocks| (members, blocks)))
    {
        let state: State = (0..blocks).collect();
        for newcomers in [0, 1, members] {
            let record = job(members, newcomers);
            let audit = audit(&record, &vec![state.clone(); members]);
            assert_eq!(audit.judge(&record), Finding::Agreed(whole(&state)));
            assert!(audit.consensus().unwrap().votes >= members.min(2) as u32);
        }
    }
}

#[test]
fn one_drifted_member_never_changes_the_saved_hash_and_is_found_within_one_rotation() {
    let sound: State = (0..1000).collect();
    for members in 3..=9 {
        for culprit in 0..members {
            let mut states = vec![sound.clone(); members];
            states[culprit][777] ^= 1;
            let findings = (0..members as u64 / 2)
                .map(|step| judge(&JobState { agreed: Step(step), ..job(members, 0) }, &states))
                .filter(|finding| *finding != Finding::Agreed(whole(&sound)));
            assert_eq!(findings.collect::<Vec<_>>(), [Finding::Drifted(vec![worker(culprit)])]);
        }
    }
}

#[test]
fn two_that_drift_alike_and_have_the_same_share_are_found_by_the_window() {
    let sound: State = (0..1000).collect();
    let mut states = vec![sound.clone(); 6];
    (states[1], states[4]) = (with_flipped(777, sound.clone()), with_flipped(777, sound));
    let mut findings = (0..WINDOWS).map(|step| judge(&JobState { agreed: Step(step), ..job(6, 0) }, &states));
    assert!(findings.any(|finding| finding == Finding::Drifted(vec![worker(1), worker(4)])));
}

#[test]
fn who_is_believed() {
    let (a, b): (State, State) = ((0..1000).collect(), with_flipped(777, (0..1000).collect()));
    let drifted = |serials: &[usize]| Finding::Drifted(serials.iter().copied().map(worker).collect());
    // The states, how many are newcomers', the saved state, and the finding.
    let rows = [
        (vec![&a, &a, &b], 0, None, drifted(&[2])),
        (vec![&a, &b, &b], 2, None, drifted(&[1, 2])),
        (vec![&a, &b], 0, None, Finding::Tied(vec![(worker(0), whole(&a)), (worker(1), whole(&b))])),
        (vec![&a, &b], 0, Some(&a), drifted(&[1])),
        (vec![&a, &b, &b], 0, Some(&a), drifted(&[1, 2])),
        (vec![&b, &b], 2, Some(&a), drifted(&[0, 1])),
        (vec![&a, &a], 2, Some(&a), Finding::Agreed(whole(&a))),
    ];
    for (states, newcomers, saved, expected) in rows {
        let mut record = job(states.len(), newcomers);
        Arc::make_mut(&mut record.commit).result_hash =
            saved.map(|state| ResultHash { attempt: record.last_agreed, hash: whole(state) });
        let mut finding = judge(&record, &states.into_iter().cloned().collect::<Vec<_>>());
        if let Finding::Drifted(workers) = &mut finding {
            workers.sort();
        }
        assert_eq!(finding, expected);
    }
}

#[test]
fn members_are_compared_with_the_proved_hash_of_a_snapshot_of_the_newest_step() {
    let mut record = job(1, 1);
    Arc::make_mut(&mut record.commit).result_hash = Some(ResultHash { attempt: record.last_agreed, hash: 0 });
    let snapshot = Manifest { step: record.agreed, state_hash: whole(&vec![5]), ..Manifest::default() };
    Arc::make_mut(&mut record.commit).snapshot = Some(Arc::new(snapshot));
    assert_eq!(judge(&record, &[vec![5]]), Finding::Agreed(whole(&vec![5])));
    assert_eq!(judge(&record, &[vec![6]]), Finding::Drifted(vec![worker(0)]));
}

#[test]
fn a_hash_is_saved_ahead_of_a_commit_only_with_two_votes_or_from_the_only_veteran() {
    let (a, b): (State, State) = ((0..8).collect(), with_flipped(7, (0..8).collect()));
    let confirmed = |record: &JobState, states: &[&State]| {
        audit(record, &states.iter().copied().cloned().collect::<Vec<_>>()).confirmed(record)
    };
    assert_eq!(confirmed(&job(1, 0), &[&a]), Some(whole(&a)));
    assert_eq!(confirmed(&job(2, 0), &[&a]), None);
    assert_eq!(confirmed(&job(2, 0), &[&a, &a]), Some(whole(&a)));
    assert_eq!(confirmed(&job(2, 0), &[&a, &b]), None);
    assert_eq!(confirmed(&job(4, 0), &[&a, &a, &a]), None);
    assert_eq!(confirmed(&job(4, 0), &[&a, &a, &a, &a]), Some(whole(&a)));
    // Its members were removed for a tie, and only one's hash had arrived.
    assert_eq!(audit(&job(2, 0), &[b]).confirmed(&job(0, 0)), None);
}

#[test]
fn in_a_large_job_with_a_small_state_a_member_hashes_two_blocks() {
    let blocks = (12 << 20) / BLOCK_BYTES;
    assert!(Duty::of_all(&job(512, 0)).all(|duty| Plan::new(Step(9), duty, blocks).blocks() == 2));
}

#[test]
fn a_worker_outside_the_membership_is_no_veteran() {
    let (a, b): (State, State) = ((0..8).collect(), with_flipped(7, (0..8).collect()));
    assert_eq!(audit(&job(3, 3), &[a.clone(), a, b]).judge(&job(2, 2)), Finding::Drifted(vec![worker(2)]));
}

/// A job whose last `tried` members are on trial.
fn job_with_trials(members: usize, tried: usize) -> JobState {
    let trials = (members - tried..members).map(|serial| (worker(serial), 5)).collect();
    let mut job = JobState { trials, ..job(members, 0) };
    job.standing.proved.extend((tried < members).then(crate::rollout::Version::default));
    job.count_non_voters();
    job
}

#[test]
fn two_established_members_outweigh_any_number_on_trial_in_every_block() {
    let right: State = (0..1000).collect();
    for block in (0..1000).step_by(37) {
        let states = [vec![right.clone(); 2], vec![with_flipped(block, right.clone()); 7]].concat();
        assert_eq!(judge(&job_with_trials(9, 7), &states), Finding::Drifted((2..9).map(worker).collect()));
    }
}

#[test]
fn one_established_member_outweighs_a_majority_on_trial_as_a_sole_voter() {
    let (a, b): (State, State) = ((0..8).collect(), with_flipped(7, (0..8).collect()));
    let (lone, states) = (job_with_trials(3, 2), [a.clone(), b.clone(), b.clone()]);
    assert_eq!(judge(&lone, &states), Finding::Drifted(vec![worker(1), worker(2)]));
    assert_eq!(audit(&lone, &states).sole_voter(&lone), Some(worker(0)));
    assert_eq!(judge(&job_with_trials(3, 2), &[a.clone(), a.clone(), b.clone()]), Finding::Drifted(vec![worker(2)]));
    assert_eq!(judge(&job_with_trials(3, 3), &[a, b.clone(), b]), Finding::Drifted(vec![worker(0)]));
}

#[test]
fn members_on_trial_confirm_no_hash_without_the_established() {
    let (record, state): (_, State) = (job_with_trials(5, 3), (0..8).collect());
    let all = audit(&record, &vec![state.clone(); 5]);
    let from = |first: Serial| all.of_workers(|worker| worker.serial >= first);
    assert_eq!((from(2).confirmed(&record), from(2).unanimous(&record)), (None, None));
    assert_eq!((from(1).confirmed(&record), from(1).unanimous(&record)), (Some(whole(&state)), Some(whole(&state))));
    assert_eq!(from(2).confirmed(&job_with_trials(5, 5)), Some(whole(&state)));
}

/// Whether the members with these ranks, which have drifted alike in one block, get their hash agreed in some step.
fn spoil_a_hash(hosts: usize, stale: &[usize]) -> bool {
    let (sound, job): (State, _) = ((0..1000).collect(), crate::mismatch::tests::record(&"A".repeat(hosts)));
    let wrong = with_flipped(777, sound.clone());
    (0..hosts as u64).map(Step).any(|step| {
        let mut audit = Audit::default();
        for (rank, (worker, duty)) in job.membership.workers().zip(Duty::of_all(&job)).enumerate() {
            let state = if stale.contains(&rank) { &wrong } else { &sound };
            audit.add(worker, Plan::new(step, duty, 1000).hashes(1000, |blocks| hash(state, blocks)));
        }
        audit.judge(&job) == Finding::Agreed(whole(&wrong))
    })
}

#[test]
fn no_two_stale_hosts_among_five_or_more_spoil_a_hash() {
    for hosts in 5..=13 {
        let mut pairs = (0..hosts).flat_map(|first| (0..first).map(move |second| [first, second]));
        assert!(pairs.all(|stale| !spoil_a_hash(hosts, &stale)), "{hosts}");
    }
}

/// An open bug: journal/bugs/three-stale-hosts-share-a-block.md.
#[test]
#[should_panic(expected = "their hash is agreed")]
fn nor_do_three_with_evenly_spaced_ranks() {
    assert!(!spoil_a_hash(9, &[0, 3, 6]), "their hash is agreed");
}
