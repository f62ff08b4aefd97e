use super::*;
use crate::HostId;
use crate::commit::CommitRecord;
use crate::membership::{HostMembers, Membership};
use crate::saved::{Extent, Segment};

/// A host that knows of a snapshot, and of a log with these steps.
fn context(snapshot: &Arc<Manifest>, log: std::ops::Range<u64>, committed: u64) -> Context {
    let segment = |step| {
        let steps = vec![Arc::new(AgreedStep { step, ..AgreedStep::default() })];
        Arc::new(Segment { steps, last: step, ..Segment::default() })
    };
    let (snapshot, log) = (Some(snapshot.clone()), log.map(Step).map(segment).collect());
    let committed = Arc::new(CommitRecord { snapshot, log, step: Step(committed), ..CommitRecord::default() });
    Context { committed, ..Context::default() }
}

#[test]
fn a_step_whose_record_awaits_its_commit_is_out_of_reach_once_it_is_released_or_missed_everywhere() {
    let mut cx = context(&Arc::default(), 1..9, 8);
    cx.job.commit = context(&Arc::default(), 18..21, 20).committed;
    let mut supply = Supply::default();
    let reach = |supply: &Supply, cx: &Context| [8, 16, 19, 21].map(|it| supply.is_out_of_reach(cx, Step(it)));
    assert_eq!(reach(&supply, &cx), [false; 4]);
    cx.now += STALLED;
    assert_eq!(reach(&supply, &cx), [false, true, false, false]);
    supply.misses = MISSES_EVERYWHERE;
    assert_eq!(reach(&supply, &cx), [false, true, true, false]);
}

#[test]
fn workers_far_apart_in_the_log_each_fetch_their_steps_once() {
    let mut cx = context(&Arc::default(), 1..101, 100);
    let mut supply = Supply::default();
    for _ in 0..3 {
        supply.next(&mut cx, Some(Step(1)));
        supply.next(&mut cx, Some(Step(50)));
        supply.end_pass(&mut cx, false);
    }
    let fetches = cx.out.iter().filter(|action| matches!(action, Action::Fetch { .. })).count();
    assert_eq!(fetches as u64, 2 * depth(&cx));
}

#[test]
fn a_replay_reads_only_as_far_ahead_as_the_budget_has_room_for() {
    for (memory, expected) in [(700, 1), (1_900, 2), (100_000, 6)] {
        let (mut cx, rounds) = (context(&Arc::default(), 1..101, 100), vec![Extent::new(100, 0)]);
        let step = AgreedStep { step: Step(1), rounds, ..AgreedStep::default() };
        (cx.job.agreed, cx.job.pending, cx.budget.memory) = (step.step, [Arc::new(step)].into(), Some(memory));
        Supply::default().next(&mut cx, Some(Step(1)));
        assert_eq!(cx.out.len(), expected, "{memory}");
    }
}

#[test]
fn members_are_asked_for_an_unsaved_step_once_its_shards_are_overdue() {
    let mut cx = context(&Arc::default(), 0..0, 0);
    let mut step = AgreedStep { step: Step(1), rounds: vec![Extent::new(8, 0)], ..AgreedStep::default() };
    (step.attempt.index, step.finishes.advance) = (1, true);
    let (step, member) = (Arc::new(step), HostId { disk: 7, boot: 0 });
    let crews = vec![HostMembers { host: HostInfo { id: member, ..HostInfo::default() }, members: Vec::new() }];
    cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
    (cx.job.agreed, cx.job.last_agreed, cx.job.pending) = (Step(1), step.attempt, [step.clone()].into());
    let mut supply = Supply::default();
    supply.follow_record(&cx);
    for expected in [vec![], vec![member]] {
        supply.next(&mut cx, Some(Step(0)));
        let Some(Action::Fetch { pieces, .. }) = cx.out.pop_back() else { panic!("nothing is fetched") };
        assert_eq!(Vec::from_iter(pieces.into_iter().flat_map(|piece| piece.replicas)), expected);
        supply.handle_fetched(&mut cx, &Wanted::Step(step.clone()), Err(FetchFailure::absent("it")));
        cx.now += PASSING;
    }
}

#[test]
fn the_leader_is_asked_for_other_hosts_when_no_member_has_an_unsaved_step() {
    let mut cx = Context { leader: Some(0), ..context(&Arc::default(), 0..0, 0) };
    let (step, mut supply) = (Arc::new(AgreedStep { step: Step(1), ..AgreedStep::default() }), Supply::default());
    for _ in 0..MISSES_AT_MEMBERS {
        cx.now += PASSING;
        supply.need_step(&mut cx, step.clone());
        supply.handle_fetched(&mut cx, &Wanted::Step(step.clone()), Err(FetchFailure::absent("it")));
    }
    assert!(matches!(cx.out.back(), Some(Action::Send(_, ToLeader::Missing { tries: 0, .. }))));
}

#[test]
fn a_snapshot_that_the_log_does_not_follow_is_loaded_only_once() {
    let snapshot = Arc::new(Manifest { step: Step(3), ..Manifest::default() });
    let mut cx = context(&snapshot, 0..0, 9);
    let mut supply = Supply::default();
    supply.next(&mut cx, None);
    supply.handle_fetched(&mut cx, &Wanted::Snapshot(snapshot), Ok(()));
    assert!(matches!(supply.next(&mut cx, None), Some(Feed::Load(_))));
    assert!(supply.next(&mut cx, Some(Step(3))).is_none());
}

#[test]
fn no_step_is_downloaded_twice_while_a_lost_snapshot_and_a_log_with_a_gap_are_tried_in_turn() {
    let snapshot = Arc::new(Manifest { step: Step(20), ..Manifest::default() });
    let (mut cx, mut supply, mut arrived) = (context(&snapshot, 1..61, 60), Supply::default(), BTreeSet::new());
    for _ in 0..10 {
        cx.now += ms(1_000);
        supply.next(&mut cx, Some(Step(1)));
        supply.end_pass(&mut cx, false);
        for action in std::mem::take(&mut cx.out) {
            let Action::Fetch { what, .. } = action else { continue };
            let outcome = match &what {
                Wanted::Step(wanted) if wanted.step != Step(2) => {
                    assert!(arrived.insert(wanted.step), "step {} is downloaded again", wanted.step);
                    Ok(())
                }
                _ => Err(FetchFailure::absent("it")),
            };
            supply.handle_fetched(&mut cx, &what, outcome);
        }
    }
    assert!(arrived.contains(&Step(21)));
}

#[test]
fn a_snapshot_gets_a_worker_past_a_step_that_nobody_has() {
    let snapshot = Arc::new(Manifest { step: Step(3), ..Manifest::default() });
    let mut cx = context(&snapshot, 1..4, 3);
    let (mut supply, lost) = (Supply::default(), Wanted::Step(cx.committed.logged(Step(2)).unwrap().clone()));
    supply.next(&mut cx, Some(Step(1)));
    supply.handle_fetched(&mut cx, &lost, Err(FetchFailure::absent("it")));
    cx.now = ms(1_000);
    supply.next(&mut cx, Some(Step(1)));
    supply.handle_fetched(&mut cx, &Wanted::Snapshot(snapshot), Ok(()));
    assert!(matches!(supply.next(&mut cx, Some(Step(1))), Some(Feed::Load(_))));
}
