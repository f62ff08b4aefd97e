//! What a starting leader does about agreed steps that no host has said it holds.

use std::sync::Arc;

use super::*;
use crate::Step;
use crate::commit::CommitRecord;
use crate::coordinator::shared::members;
use crate::coordinator::{Config, Coordinator};
use crate::lineage::Fence;
use crate::local::Finish;
use crate::membership::{HostInfo, HostMembers, Member, Membership};
use crate::saved::{AgreedStep, Manifest};

fn host(disk: u32) -> HostInfo {
    HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() }
}

/// The ledger has step 1 as agreed by host 1. Only host 2 has answered, which doesn't hold it, and has the committed state.
fn recovery(is_trusted: bool) -> (Context, Recovery) {
    let mut cx = Coordinator::new(Config::default()).cx;
    let job = JobId(1);
    let mut commit = CommitRecord { job, snapshot: Some(Arc::new(Manifest::default())), ..CommitRecord::default() };
    commit.lineage.push(Default::default());
    let mut step = AgreedStep { step: Step(1), attempt: AttemptId { index: 1, hash: 1 }, ..AgreedStep::default() };
    step.finishes.add(Finish::Advance);
    let crews = vec![HostMembers { host: host(1), members: vec![Member { serial: 1, batch: 1, ..Member::default() }] }];
    cx.job = JobState {
        job: Some(job),
        term: crate::Term(1),
        commit: Arc::new(commit),
        agreed: Step(1),
        pending: [Arc::new(step)].into(),
        membership: Arc::new(Membership { hosts: crews.into(), ..Membership::default() }),
        ..JobState::default()
    };
    cx.connect(host(2));
    let mut recovery = Recovery::begin(&mut cx, None, is_trusted, None);
    let ballot = recovery.ballot;
    let answer = Inventory { promised: ballot, asked: ballot, promise: Promise::Synced, ..Inventory::default() };
    recovery.handle_inventory(&mut cx, host(2).id, Inventory { applied: Some(Step(0)), ..answer });
    (cx, recovery)
}

#[test]
fn a_coordinator_that_has_just_started_waits_for_hosts_to_dial_it_again() {
    let (mut cx, mut recovery) = recovery(false);
    cx.now = ms(3_000);
    assert_eq!(recovery.advance(&mut cx), None);
    cx.now = ms(4_000);
    assert_eq!(recovery.advance(&mut cx).unwrap().agreed, Step(0));
}

#[test]
fn it_keeps_applied_steps_while_no_worker_that_is_here_has_the_committed_state() {
    let (mut cx, mut recovery) = recovery(false);
    recovery.answers.values_mut().for_each(|answer| answer.applied = None);
    cx.now = ms(4_000);
    assert_eq!(recovery.advance(&mut cx).unwrap().agreed, Step(1));
}

#[test]
fn two_leaders_that_accept_a_loss_from_one_record_use_different_epochs() {
    let [first, second] = [1, 2].map(|nonce| {
        let (cx, mut recovery) = recovery(false);
        recovery.ballot.nonce = nonce;
        let mut commit = CommitRecord::clone(&cx.job.commit);
        commit.id.sequence = 1;
        recovery.start(&cx, commit, None, None, true).state.next_epoch
    });
    assert_ne!(first, second, "both go on from the same epoch");
}

#[test]
fn a_stop_by_an_earlier_release_ends_with_its_leader() {
    let (mut cx, mut recovery) = recovery(true);
    (cx.now, cx.job.stopped, cx.job.keeps_stop) = (ms(10_000), true, true);
    assert!(!recovery.advance(&mut cx).unwrap().stopped);
}

#[test]
fn a_leader_that_gives_steps_up_keeps_the_job_stopped() {
    let (mut cx, mut recovery) = recovery(true);
    (cx.now, cx.job.stopped, cx.job.stops) = (ms(10_000), true, cx.job.stops.stopped());
    let state = recovery.advance(&mut cx).unwrap();
    assert_eq!((state.agreed, state.stopped), (Step(0), true));
}

#[test]
fn a_state_that_is_ahead_of_a_later_fence_still_gives_the_steps_that_the_fence_kept() {
    let mut state = recovery(false).0.job;
    state.pending.push_back(Arc::new(AgreedStep { step: Step(2), ..AgreedStep::default() }));
    state.agreed = Step(2);
    let mut fence = (*state.commit).clone();
    fence.lineage.push(Fence { sequence: 1, kept: Some(Step(1)), ..Fence::default() });
    let known = resume::newest_state([&state].into_iter(), &fence).unwrap();
    assert_eq!(resume::savable_steps(known, &fence, |_| true), [state.pending[0].clone()]);
}

#[test]
fn it_waits_for_a_witness_although_the_members_are_back() {
    let (mut cx, mut recovery) = recovery(false);
    let mut hosts = cx.job.membership.hosts.to_vec();
    hosts[0].host = host(2);
    Arc::make_mut(&mut cx.job.membership).hosts = hosts.into();
    let mut commit = (*cx.job.commit).clone();
    commit.quorums.witnesses = [1, 2].into();
    cx.now = ms(3_000);
    assert!(recovery.check_hosts_had_time(&cx, &commit).is_err());
    recovery.answers.insert(host(1).id, Inventory::default());
    assert!(recovery.check_hosts_had_time(&cx, &commit).is_err(), "a host that no record names may have the step");
    cx.now = crate::coordinator::shared::fleet::REDIAL;
    assert!(recovery.check_hosts_had_time(&cx, &commit).is_ok());
}

#[test]
fn it_waits_for_a_witness_although_the_ledger_knows_of_no_member_and_no_step() {
    let (mut cx, recovery) = recovery(false);
    cx.job = JobState { agreed: Step(0), pending: [].into(), membership: Arc::default(), ..cx.job };
    Arc::make_mut(&mut cx.job.commit).quorums.witnesses = [1, 2].into();
    for (now, waits) in [(3_000, true), (4_000, false)] {
        cx.now = ms(now);
        assert_eq!(recovery.check_hosts_had_time(&cx, &cx.job.commit).is_err(), waits);
    }
}

#[test]
fn a_move_is_not_finished_from_a_closing_record_that_lacks_committed_steps() {
    let (mut cx, _) = recovery(false);
    let mut ahead = CommitRecord { step: Step(5), confirmed: Some(Step(5)), ..(*cx.job.commit).clone() };
    ahead.id.sequence += 1;
    let closing = Arc::make_mut(&mut cx.job.commit);
    (closing.is_closing, closing.store) = (true, Some("s3://new".into()));
    closing.id.generation = closing.id.generation.next();
    let mut recovery = Recovery::begin(&mut cx, None, false, None);
    assert!(recovery.is_moving_to(&cx, Some("s3://new")));
    recovery.sightings.add(&Arc::new(ahead), None, "a host");
    assert!(!recovery.is_moving_to(&cx, Some("s3://new")));
}

#[test]
fn a_member_that_cannot_get_the_state_does_not_keep_the_operator_from_recovering() {
    let (mut cx, _) = recovery(false);
    cx.connect(host(1));
    for (stranded, has_state) in [(vec![], true), (vec![1], false)] {
        let roster = crate::message::Roster { alive: [1].into(), stranded, ..Default::default() };
        cx.fleet.get_mut(host(1).id).unwrap().take_roster(cx.now, roster);
        assert_eq!(members::has_state(&cx), has_state);
    }
}
