//! What a starting leader does about agreed steps that no host has said it holds.

use std::sync::Arc;

use super::*;
use crate::Step;
use crate::commit::CommitRecord;
use crate::coordinator::{Config, Coordinator};
use crate::local::Finish;
use crate::membership::{Crew, HostInfo, Member, Membership};
use crate::message::Hello;
use crate::saved::{AgreedStep, Manifest};

fn host(disk: u32) -> HostInfo {
    HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() }
}

/// The ledger has step 1 as agreed by host 1. Only host 2 has answered, which doesn't hold it.
fn recovery(is_trusted: bool) -> (Context, Recovery) {
    let mut cx = Coordinator::new(Config::default()).cx;
    let job = JobId(1);
    let mut commit = CommitRecord { job, snapshot: Some(Arc::new(Manifest::default())), ..CommitRecord::default() };
    commit.lineage.push(Default::default());
    let mut step = AgreedStep { step: Step(1), attempt: AttemptId { index: 1, hash: 1 }, ..AgreedStep::default() };
    step.finishes.add(Finish::Advance);
    let crews = vec![Crew { host: host(1), members: vec![Member { serial: 1, pid: 0, batch: 1 }] }];
    cx.record = Record {
        job: Some(job),
        term: crate::Term(1),
        commit: Arc::new(commit),
        agreed: Step(1),
        pending: [Arc::new(step)].into(),
        membership: Arc::new(Membership { crews, ..Membership::default() }),
        ..Record::default()
    };
    cx.fleet.connect(cx.now, Hello { host: host(2), job: None, has_unknown_data: false });
    let mut recovery = Recovery::begin(&mut cx, None, is_trusted);
    let ballot = recovery.ballot;
    let answer = Inventory { promised: ballot, asked: ballot, promise: Promise::Synced, ..Inventory::default() };
    recovery.handle_inventory(&cx, host(2).id, answer);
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
fn a_leader_that_gives_steps_up_keeps_the_job_stopped() {
    let (mut cx, mut recovery) = recovery(true);
    (cx.now, cx.record.stopped) = (ms(10_000), true);
    let state = recovery.advance(&mut cx).unwrap();
    assert_eq!((state.agreed, state.stopped), (Step(0), true));
}
