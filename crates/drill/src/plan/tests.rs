//! Plans, run on a virtual clock.

use instep_workload::{During, Workload};

use super::schedule::scale;
use super::{Action, Agenda, Backlog, Order, StoreOrder, note_starting_hosts};

fn workload(faults: &[&str]) -> Workload {
    let text = format!(
        "seed = 7\nduration_s = 60\nfault = [{}]\nfleet = {{ hosts = 4, workers_per_host = [2, 1], coordinators = 3, store = true }}\n\
         model = {{ tensors = 4, bytes = 64 }}\nstep = {{ compute_ms = 10 }}",
        faults.iter().map(|fault| format!("{{ {fault} }}")).collect::<Vec<_>>().join(", ")
    );
    Workload::parse(&text, &[]).unwrap()
}

fn agenda(faults: &[&str]) -> Agenda {
    Agenda::new(&workload(faults), false, "").unwrap()
}

fn drain(agenda: &mut Agenda, now: f64) -> Vec<Action> {
    std::iter::from_fn(|| agenda.poll(now, &[])).map(Result::unwrap).collect()
}

fn orders(actions: &[Action]) -> Vec<String> {
    actions.iter().flat_map(|action| &action.orders).map(|(node, order)| format!("{node} {order:?}")).collect()
}

fn count(actions: &[Action], wanted: fn(&Order) -> bool) -> usize {
    actions.iter().flat_map(|action| &action.orders).filter(|(_, order)| wanted(order)).count()
}

const CHURN: [&str; 3] = [
    "do = 'vanish', target = 'host', every_s = [3, 5], back_after_s = 4",
    "do = 'pause', target = 'worker', every_s = [2, 4], back_after_s = 5, same = true",
    "do = 'join', target = 'worker', every_s = [6, 9], back_after_s = 7, during = 'round'",
];

#[test]
fn machines_agree_however_often_they_look_and_another_seed_differs() {
    let run = |seed, tick: f64| {
        let mut agenda = Agenda::new(&Workload { seed, ..workload(&CHURN) }, true, "").unwrap();
        (1..=(60.0 / tick) as u32).flat_map(|n| drain(&mut agenda, f64::from(n) * tick)).collect::<Vec<_>>()
    };
    assert!(run(7, 60.0).len() > 30);
    assert_eq!(run(7, 0.125), run(7, 60.0));
    assert_ne!(run(7, 60.0), run(8, 60.0));
}

#[test]
fn a_replacement_is_a_new_host_of_the_same_size() {
    let mut agenda = agenda(&["do = 'vanish', target = 'host', share = 1.0, at_s = 1, back_after_s = 2"]);
    assert_eq!(count(&drain(&mut agenda, 2.9), |order| *order == Order::Vanish(None)), 4);
    let back = drain(&mut agenda, 3.0);
    assert_eq!(count(&back, |order| *order == Order::Boot { workers: 2 }), 2);
    assert_eq!(count(&back, |order| *order == Order::Boot { workers: 1 }), 2);
    assert!(back[0].orders.iter().all(|(node, _)| node.to_string().as_str() >= "h4"));
}

#[test]
fn a_fault_with_too_few_targets_is_an_error() {
    let mut agenda =
        agenda(&["do = 'pause', target = 'host', count = 3, at_s = 1", "do = 'cut_link', target = 'host', at_s = 1"]);
    assert!(agenda.poll(1.0, &[]).unwrap().is_ok());
    assert!(agenda.poll(1.0, &[]).unwrap().unwrap_err().contains("fault[1]"));
}

#[test]
fn a_fault_that_falls_due_in_a_blackout_strikes_after_it() {
    let mut agenda = agenda(&[
        "do = 'power_loss', target = 'all', at_s = 1, back_after_s = 4",
        "do = 'pause', target = 'worker', at_s = 2",
    ]);
    assert_eq!(drain(&mut agenda, 4.9).len(), 1);
    assert_eq!(count(&drain(&mut agenda, 5.0), |order| matches!(order, Order::Pause(_))), 1);
}

#[test]
fn a_held_fault_blocks_no_other_and_is_undone_counting_from_when_it_struck() {
    let mut agenda = agenda(&[
        "do = 'pause', target = 'host', at_s = 1, back_after_s = 2, during = 'snapshot'",
        "do = 'kill', target = 'worker', at_s = 2",
    ]);
    assert_eq!(drain(&mut agenda, 5.0).len(), 1);
    assert!(matches!(agenda.overdue(5.0, &Backlog::default())[..], [Err(_)]));
    assert!(agenda.poll(6.0, &[During::Round]).is_none());
    assert!(agenda.poll(7.0, &[During::Snapshot]).is_some());
    assert!(drain(&mut agenda, 8.9).is_empty());
    assert_eq!(count(&drain(&mut agenda, 9.0), |order| *order == Order::Resume(None)), 1);
}

#[test]
fn a_leader_fault_waits_for_a_leader_and_a_standby_is_another() {
    let mut agenda =
        agenda(&["do = 'kill', target = 'leader', at_s = 1", "do = 'pause', target = 'standby', count = 2, at_s = 1"]);
    assert!(drain(&mut agenda, 2.0).is_empty());
    agenda.saw_leader(1, 3.0);
    let mut hit = orders(&drain(&mut agenda, 3.0));
    hit.sort();
    assert_eq!(hit, ["c0 Pause(None)", "c1 Kill(None)", "c2 Pause(None)"]);
}

#[test]
fn a_slow_machine_aims_at_the_leader_that_a_quick_one_has_already_killed() {
    let mut agenda = Agenda::new(&workload(&["do = 'kill', target = 'leader', at_s = 5"]), true, "").unwrap();
    agenda.saw_leader(0, 4.0);
    agenda.saw_leader(0, 4.9);
    agenda.saw_leader(2, 5.5);
    assert_eq!(orders(&drain(&mut agenda, 6.0)), ["c0 Kill(None)"]);
}

#[test]
fn a_blackout_outlasts_other_undoings_and_leaves_a_slow_host_slow() {
    let mut agenda = agenda(&[
        "do = 'kill', target = 'host', at_s = 1, back_after_s = 3",
        "do = 'slow', target = 'host', count = 3, factor = 2, at_s = 1",
        "do = 'power_loss', target = 'all', at_s = 2, back_after_s = 5",
    ]);
    let dark = drain(&mut agenda, 6.9);
    assert_eq!(count(&dark, |order| *order == Order::PowerOff), 7);
    assert_eq!(count(&dark, |order| matches!(order, Order::Boot { .. })), 0);
    let back = drain(&mut agenda, 7.0);
    assert_eq!(count(&back, |order| matches!(order, Order::Boot { .. })), 7);
    assert!(count(&back, |order| matches!(order, Order::Launch { factor: 2.0, .. })) >= 4);
}

#[test]
fn hosts_have_speeds_of_their_own_which_drift_and_leave_them_healthy() {
    let mut workload = workload(&[]);
    (workload.fleet.slowdowns, workload.fleet.drift) = (vec![2.0, 3.0], Some([0.5, 8.0]));
    let mut agenda = Agenda::new(&workload, false, "").unwrap();
    assert!(orders(&[agenda.boot()]).contains(&r#"h0 Launch { label: "h0w0", slot: 0, factor: 2.0 }"#.to_owned()));
    let drifts = drain(&mut agenda, 2.0);
    assert_eq!((drifts.len(), drifts[1].events.len()), (2, 4));
    assert_eq!(orders(&drifts[1..])[0], r#"h0 Slow("h0w0", 3.0)"#);
    assert_eq!(agenda.healthy_workers().len(), 6);
}

#[test]
fn an_old_disk_hits_the_host_that_was_copied() {
    let mut agenda = agenda(&[
        "do = 'old_disk', target = 'host', at_s = 10, age_s = 4",
        "do = 'pause', target = 'host', count = 3, at_s = 8",
    ]);
    let copied = drain(&mut agenda, 6.0)[0].orders[0].0;
    let later = drain(&mut agenda, 10.0);
    assert!(matches!(later[1].orders[1], (node, Order::Rewind(_)) if node == copied));
}

#[test]
fn a_machine_that_was_down_comes_back_into_the_faults_in_force() {
    let faults = ["do = 'kill', target = 'host', count = 3, at_s = 1", "do = 'pause', target = 'host', at_s = 2"];
    let mut agenda = Agenda::new(&workload(&faults), true, ".r9").unwrap();
    assert_eq!(agenda.skip_to(9.0).len(), 2);
    let boot = [agenda.boot()];
    assert_eq!(count(&boot, |order| matches!(order, Order::Boot { .. })), 3 + 1);
    assert_eq!(count(&boot, |order| *order == Order::Pause(None)), 1);
    assert!(count(&boot, |order| matches!(order, Order::Launch { label, .. } if label.ends_with(".r9"))) > 0);
}

#[test]
fn on_many_machines_an_undoing_waits_behind_its_held_fault() {
    let faults = ["do = 'pause', target = 'host', at_s = 1, back_after_s = 2, during = 'commit'"];
    let mut backlog = Backlog::default();
    drain(&mut Agenda::new(&workload(&faults), true, "").unwrap(), 9.0).into_iter().for_each(|a| backlog.push(a));
    assert!(backlog.pop(9.0, &[]).is_none());
    assert_eq!(backlog.pop(10.0, &[During::Commit]).unwrap().orders[0].1, Order::Pause(None));
    assert!(backlog.pop(11.9, &[]).is_none());
    assert_eq!(backlog.pop(12.0, &[]).unwrap().orders[0].1, Order::Resume(None));
}

#[test]
fn a_trace_is_scaled_to_its_peak_and_sets_the_starting_size() {
    assert_eq!(scale("seconds,hosts\n0,40\n60,80\n", 4).unwrap(), [(0.0, 2), (60.0, 4)]);
    assert!(scale("seconds,hosts\n5,1\n4,1\n", 4).unwrap_err().contains("line 3"));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "seconds,hosts\n0,40\n60,80\n120,20\n").unwrap();
    let mut agenda = agenda(&[&format!("do = 'trace', target = 'host', speedup = 10, file = {:?}", file.path())]);
    assert_eq!(count(&[agenda.boot()], |order| matches!(order, Order::Boot { workers: 1.. })), 2);
    assert_eq!(count(&drain(&mut agenda, 6.0), |order| matches!(order, Order::Boot { .. })), 2);
    assert_eq!(count(&drain(&mut agenda, 12.0), |order| *order == Order::Vanish(None)), 3);
}

#[test]
fn with_a_trace_a_global_batch_is_shared_by_the_fleet_of_second_0() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "0,40\n60,80\n").unwrap();
    let mut workload = workload(&[&format!("do = 'trace', target = 'host', file = {:?}", file.path())]);
    workload.step.global_batch = Some(60);
    note_starting_hosts(&mut workload).unwrap();
    let as_run = Workload::parse(&workload.to_toml().unwrap(), &[]).unwrap();
    assert_eq!((as_run.fleet.hosts, as_run.starting_share()), (4, 20.0));
}

#[test]
fn a_repeating_fault_that_is_still_held_is_an_error_unless_the_end_overtook_it() {
    let fault = ["do = 'pause', target = 'host', every_s = 5, back_after_s = 1, during = 'snapshot'"];
    for many_machines in [false, true] {
        let errors = |snapshot_at: u32, end: u32| {
            let (mut agenda, mut backlog) =
                (Agenda::new(&workload(&fault), many_machines, "").unwrap(), Backlog::default());
            for now in 0..=end {
                let (moments, now) = (if now == snapshot_at { &[During::Snapshot][..] } else { &[] }, f64::from(now));
                std::iter::from_fn(|| agenda.poll(now, moments)).for_each(|action| backlog.push(action.unwrap()));
                while backlog.pop(now, moments).is_some() {}
            }
            let overdue = agenda.overdue(f64::from(end), &backlog);
            assert!(!overdue.is_empty());
            overdue.iter().any(Result::is_err)
        };
        assert!(errors(99, 6), "it never struck");
        assert!(!errors(5, 14), "the second turn fell due at 10 s");
        assert!(errors(5, 16), "a whole turn is lost");
        assert!(!errors(9, 17), "the first turn had to wait as well");
        assert!(errors(9, 30));
    }
}

#[test]
fn faults_of_the_store_wait_for_its_outage_to_end() {
    let mut agenda = agenda(&[
        "do = 'outage', target = 'store', at_s = 1, back_after_s = 3",
        "do = 'damage', target = 'store', at_s = 2",
        "do = 'outage', target = 'store', at_s = 5",
        "do = 'damage', target = 'store', at_s = 6",
    ]);
    let mut until = |now| Vec::from_iter(drain(&mut agenda, now).into_iter().filter_map(|action| action.store));
    assert!(matches!(until(3.9)[..], [StoreOrder::BeginOutage(_)]));
    assert!(matches!(until(4.0)[..], [StoreOrder::EndOutage(_), StoreOrder::Damage(..)]));
    assert!(matches!(until(5.0)[..], [StoreOrder::BeginOutage(_)]));
    assert!(agenda.poll(6.0, &[]).unwrap().unwrap_err().contains("never ends"));
    assert!(matches!(agenda.last_undoings()[0].store, Some(StoreOrder::EndOutage(_))));
}

#[test]
fn a_throttled_host_computes_slowly_too_and_one_cut_from_the_leader_is_still_awaited() {
    let mut agenda = agenda(&[
        "do = 'throttle', target = 'host', count = 2, factor = 3, at_s = 1, back_after_s = 2",
        "do = 'cut_control', target = 'host', count = 2, at_s = 1",
    ]);
    let struck = drain(&mut agenda, 1.0);
    assert_eq!(count(&struck, |order| *order == Order::Throttle(Some(3.0))), 2);
    assert!(count(&struck, |order| matches!(order, Order::Slow(_, 3.0))) >= 2);
    assert!(agenda.healthy_crews().len() == 2 && agenda.needs_leader(30.0));
    assert_eq!(count(&drain(&mut agenda, 3.0), |order| *order == Order::Throttle(None)), 2);
}

#[test]
fn the_end_heals_a_cut_from_the_leader_only_if_it_was_to_be_healed() {
    let mut agenda = agenda(&[
        "do = 'cut_control', target = 'host', at_s = 1",
        "do = 'cut', target = 'host', at_s = 59.5, back_after_s = 0.8",
        "do = 'cut_control', target = 'host', at_s = 59.5, back_after_s = 0.8",
    ]);
    let brief = drain(&mut agenda, 60.0)[2].orders[0].0;
    assert_eq!(orders(&agenda.last_undoings()), [format!("{brief} Reach(Everyone)")]);
}

#[test]
fn a_second_control_disk_is_destroyed_only_once_the_first_member_votes_again() {
    let faults = [
        "do = 'vanish', target = 'leader', at_s = 1, back_after_s = 1",
        "do = 'vanish', target = 'leader', at_s = 1.5, back_after_s = 1",
    ];
    let vanished = |agenda: &mut Agenda, now: f64| {
        agenda.saw_leader(u32::from(now > 1.0), now - 0.5);
        count(&drain(agenda, now), |order| *order == Order::Vanish(None))
    };
    for many_machines in [false, true] {
        let mut agenda = Agenda::new(&workload(&faults), many_machines, "").unwrap();
        assert_eq!([1.0, 1.5, 11.0].map(|now| vanished(&mut agenda, now)), [1, 0, 0]);
        if !many_machines {
            assert_eq!(vanished(&mut agenda, 30.0), 0);
            agenda.saw_voting(0);
        }
        assert_eq!(vanished(&mut agenda, 31.0), 1);
    }
}

#[test]
fn most_control_disks_cannot_be_replaced_at_once() {
    let mut agenda = agenda(&["do = 'vanish', target = 'standby', count = 2, at_s = 1, back_after_s = 1"]);
    agenda.saw_leader(0, 1.0);
    assert!(agenda.poll(1.0, &[]).unwrap().unwrap_err().contains("etcd would lose its quorum"));
}
