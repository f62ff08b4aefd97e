//! Saving steps that workers have applied already, when their hosts or their members fail.

use super::log::stranded::STRANDED;
use super::*;
use crate::coordinator::leader::Leader;
use crate::coordinator::shared::fleet::StoreAccess;
use crate::coordinator::shared::start::Start;
use crate::coordinator::{Action, Config, Coordinator, Role};
use crate::membership::{HostInfo, HostMembers, Member, Membership};
use crate::message::{Decision, DecisionKind, Roster, ToHost};
use crate::saved::Extent;
use crate::{AttemptId, DiskId};

fn host(disk: DiskId) -> HostInfo {
    HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() }
}

fn step(number: u64) -> Arc<AgreedStep> {
    let attempt = AttemptId { index: number, hash: number };
    Arc::new(AgreedStep { step: Step(number), attempt, rounds: vec![Extent::new(8, 0)], ..AgreedStep::default() })
}

/// Steps 1 and 2 are agreed, and only host 1 has them. It has the one member, and host 2 has a learner.
fn job() -> (Context, Durability) {
    let mut cx = Coordinator::new(Config { copies: 1, ..Config::default() }).cx;
    cx.now = ms(10_000);
    for disk in [1, 2] {
        cx.connect(host(disk));
        cx.fleet.get_mut(host(disk).id).unwrap().take_roster(cx.now, Roster { alive: [1].into(), ..Roster::default() });
    }
    let crews = vec![HostMembers { host: host(1), members: vec![Member { serial: 1, batch: 1, ..Member::default() }] }];
    cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
    (cx.job.agreed, cx.job.last_agreed) = (Step(2), step(2).attempt);
    cx.job.pending = [step(1), step(2)].into();
    let durability = Durability::new(&cx, &Start { holders: vec![vec![host(1).id]; 2], ..Start::default() });
    cx.out.clear();
    (cx, durability)
}

/// The disk of each host that was told to save a segment or a snapshot, and the last step in that.
fn orders(cx: &mut Context) -> Vec<(DiskId, u64)> {
    let order = |action| match action {
        Action::Send(hosts, ToHost::Save(order)) => Some((hosts[0].disk, order.segment.last.0)),
        Action::Send(hosts, ToHost::Order(order)) => Some((hosts[0].disk, order.step.0)),
        _ => None,
    };
    cx.out.drain(..).filter_map(order).collect()
}

#[test]
fn agreed_steps_do_not_share_a_segment_with_one_that_may_wait_for_their_commit() {
    let (mut cx, mut durability) = job();
    durability.segments.push(&step(3), [host(1).id].into_iter());
    durability.segments.advance(&mut cx);
    assert_eq!(orders(&mut cx), [(1, 2)]);
}

#[test]
fn a_host_that_has_fetched_the_steps_saves_them_if_no_member_can() {
    let (mut cx, mut durability) = job();
    cx.config.store = Some("s3://store".into());
    cx.fleet.get_mut(host(1).id).unwrap().beat.disk_failing = true;
    cx.fleet.get_mut(host(2).id).unwrap().store = StoreAccess::Verified;
    for (held, expected) in [(1, vec![]), (2, vec![(2, 2)])] {
        durability.segments.advance(&mut cx);
        cx.fleet.get_mut(host(2).id).unwrap().beat.holds = Some(step(held).attempt);
        durability.segments.find_holders(&cx);
        durability.segments.advance(&mut cx);
        assert_eq!(orders(&mut cx), expected);
    }
}

#[test]
fn without_a_store_a_host_is_told_to_fetch_the_steps_if_no_member_can_save_them() {
    let (mut cx, mut durability) = job();
    cx.fleet.get_mut(host(1).id).unwrap().beat.disk_failing = true;
    durability.segments.advance(&mut cx);
    let [Action::Send(to, ToHost::Copy(order))] = cx.out.make_contiguous() else { panic!("{:?}", cx.out) };
    assert_eq!((&to[..], &order.sources[..]), (&[host(2).id][..], &[host(1)][..]));
    assert_eq!(Vec::from_iter(order.pieces.iter().map(|piece| piece.key.step)), [Step(1), Step(2)]);
}

#[test]
fn steps_are_given_up_once_the_only_member_that_has_them_stays_silent() {
    let (mut cx, mut durability) = job();
    let fell_silent = cx.now;
    while cx.restart.is_none() && cx.since(fell_silent) < ms(20_000) {
        cx.now += ms(100);
        cx.fleet.hear(cx.now, host(2).id);
        durability.give_up_if_stranded(&mut cx, &Snapshots::default());
    }
    assert_eq!(cx.since(fell_silent), MEMBER_SILENT + STRANDED);
}

#[test]
fn no_step_is_given_up_within_the_operators_patience() {
    let (mut cx, mut durability) = job();
    cx.config.patience = Some(ms(15_000));
    let fell_silent = cx.now;
    while cx.restart.is_none() && cx.since(fell_silent) < ms(20_000) {
        cx.now += ms(100);
        cx.fleet.hear(cx.now, host(2).id);
        durability.give_up_if_stranded(&mut cx, &Snapshots::default());
    }
    assert_eq!(cx.since(fell_silent), ms(15_000) + STRANDED);
}

#[test]
fn a_worker_that_has_left_and_waits_for_its_commit_saves_the_snapshot() {
    let (mut cx, _) = job();
    cx.job.membership = Arc::default();
    let roster = Roster { alive: [1].into(), flushing: vec![(1, Step(1))], ..Roster::default() };
    cx.fleet.get_mut(host(1).id).unwrap().take_roster(cx.now, roster);
    Snapshots::new(&cx).order_from_members(&mut cx);
    assert_eq!(orders(&mut cx), [(1, 1)]);
}

#[test]
fn a_later_command_can_give_up_a_store_that_does_not_take_the_closing_record() {
    let (mut cx, _) = job();
    cx.config.store = Some("s3://old".into());
    Arc::make_mut(&mut cx.job.commit).store = cx.config.store.clone();
    cx.committed = cx.job.commit.clone();
    let mut coordinator = Coordinator::new(Config::default());
    coordinator.role = Role::Leading(Box::new(Leader::new(&cx, &Start::default(), cx.now)));
    coordinator.cx = cx;
    let decision = |id, accept_data_loss| Decision::new(id, DecisionKind::Store(None), accept_data_loss);
    coordinator.handle_decision(decision(1, false));
    let (Role::Leading(leader), cx) = (&mut coordinator.role, &mut coordinator.cx) else { unreachable!() };
    leader.durability.store_change = PendingChange::begin(cx);
    leader.durability.store_change.as_mut().unwrap().handle_closing();
    cx.call_store("s3://old", StoreRequest::ListRecords);
    cx.now += ms(5_000);
    cx.decisions.handle_tick(cx.now);
    coordinator.handle_decision(decision(2, true));
    assert!(coordinator.is_leader() && !coordinator.cx.decisions.gives_up_store());
    coordinator.cx.now += ms(5_001);
    coordinator.handle_decision(decision(2, true));
    assert!(!coordinator.is_leader() && coordinator.cx.decisions.gives_up_store());
}

#[test]
fn a_host_that_fails_its_checks_after_a_failed_put_is_logged_once() {
    let (mut cx, _) = job();
    cx.config.store = Some("s3://store".into());
    cx.fleet.get_mut(host(1).id).unwrap().store = StoreAccess::Failed { at: Time::ZERO, why: "a put".into() };
    for _ in 0..3 {
        cx.now += ms(1_000);
        cx.fleet.hear(cx.now, host(1).id);
        checks::start_due(&mut cx, Default::default());
        let StoreAccess::Checking { probe, .. } = cx.fleet.get(host(1).id).unwrap().store else { panic!("no check") };
        checks::handle_checked(&mut cx, host(1).id, probe, Some("no fence".into()));
    }
    assert_eq!(cx.out.iter().filter(|action| matches!(action, Action::Note(_))).count(), 1);
}

#[test]
fn a_host_that_is_welcomed_again_is_asked_again_to_check_the_store() {
    let (mut cx, mut durability) = job();
    cx.config.store = Some("s3://store".into());
    checks::start_due(&mut cx, Default::default());
    cx.out.clear();
    durability.handle_reconnected(&mut cx, host(1).id);
    checks::start_due(&mut cx, Default::default());
    assert!(matches!(cx.out.make_contiguous(), [Action::Send(to, ToHost::CheckStore { .. })] if *to == [host(1).id]));
}

#[test]
fn nothing_is_committed_in_a_first_store_until_the_hosts_have_synced_its_fence() {
    let (mut cx, _) = job();
    cx.config.store = Some("s3://new".into());
    let quorums =
        crate::commit::Quorums { witnesses: [1, 2].into(), earlier: vec![[1, 2].into()], ..Default::default() };
    let fence = Arc::make_mut(&mut cx.job.commit);
    (fence.store, fence.quorums) = (cx.config.store.clone(), quorums);
    let id = fence.id;
    let mut records = RecordWriter::new(&cx);
    assert!(!records.handle_recorded(&mut cx));
    for disk in [1, 2] {
        assert!(!records.may_begin(&mut cx));
        records.handle_witnessed(&mut cx, host(disk).id, id);
    }
    assert!(records.may_begin(&mut cx));
}
