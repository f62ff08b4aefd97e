//! Scores worked out by hand.

use instep_check::{Commit, Timeline};
use instep_workload::Workload;
use instep_workload::events::Record;

use crate::{Account, Scores};

const START_US: u64 = 100_000_000;

fn workload() -> Workload {
    let text = "duration_s = 20\nfleet = { hosts = 2, workers_per_host = 1 }\n\
                model = { tensors = 4, bytes = 64 }\nstep = { compute_ms = 500, samples_per_worker = 8 }";
    Workload::parse(text, &[]).unwrap()
}

fn us(seconds: f64) -> u64 {
    START_US.saturating_add_signed((seconds * 1e6) as i64)
}

/// A run of 20 s with workers `a` and `b` on machines 0 and 1, and these further events.
fn events(more: &[(f64, &str)]) -> Vec<Record> {
    let always = [
        (-2.0, r#""launch","machine":0,"machines":1,"cores":4"#),
        (-1.0, r#""due","label":"a","host":"h0","machine":0"#),
        (-1.0, r#""due","label":"b","host":"h1","machine":1"#),
        (0.0, r#""start""#),
        (20.0, r#""end""#),
    ];
    let parse =
        |(at_s, rest): &(f64, &str)| serde_json::from_str(&format!(r#"{{"t_us":{},"event":{rest}}}"#, us(*at_s)));
    let mut records: Vec<Record> = always.iter().chain(more).map(|line| parse(line).unwrap()).collect();
    records.sort_by_key(|record| record.t_us);
    records
}

/// `b` is a member of odd epochs only.
fn score(more: &[(f64, &str)], commits: impl IntoIterator<Item = (f64, u64)>) -> Scores {
    let mut timeline = Timeline::default();
    timeline.admitted_us.extend(["a", "b"].map(|label| (label.to_owned(), us(-0.5))));
    timeline.labels.insert("h1.1".to_owned(), "b".to_owned());
    for (step, (at_s, epoch)) in (1..).zip(commits) {
        let members = 1 + epoch as usize % 2;
        timeline.rosters.insert(epoch, ["a", "b"][..members].iter().map(|label| label.to_string()).collect());
        let samples = 8 * members as u64;
        timeline.commits.push(Commit {
            step,
            epoch,
            at_us: us(at_s),
            members,
            samples,
            tensors: 4,
            ..Commit::default()
        });
    }
    let events = events(more);
    Scores::of(&workload(), &Account::of(&events, &[]), &events, &timeline)
}

fn every_half_second(from_s: f64, to_s: f64, epoch: u64) -> impl Iterator<Item = (f64, u64)> {
    (0..).map(move |step| (from_s + f64::from(step) / 2.0, epoch)).take_while(move |(at_s, _)| *at_s <= to_s)
}

const PAUSE: &str = r#""fault","id":"p","do":"pause","target":"worker","effect":"unable","workers":["b"]"#;

#[test]
fn a_runtime_that_costs_nothing_scores_one() {
    let scores = score(&[], every_half_second(0.0, 21.0, 1));
    assert_eq!((scores.goodput, scores.steps, scores.reports_per_s), (Some(1.0), 40, 16.0));
    assert_eq!((scores.step_ms.p50, scores.epochs, scores.first_commit_s), (500.0, 1, Some(2.0)));
}

#[test]
fn a_slow_host_counts_at_its_speed_and_is_healthy() {
    let slowdowns = [(-1.0, r#""slowdown","host":"h1","factor":2"#), (10.0, r#""slowdown","host":"h1","factor":4"#)];
    let scores = score(&slowdowns, every_half_second(0.0, 0.0, 1).chain(every_half_second(0.5, 20.0, 2)));
    // 20 + 5 + 2.5 worker-seconds could have given 55 batches, and `a` alone gave 40.
    assert_eq!((scores.goodput, scores.healthy_removed), (Some(0.7273), 1));
}

#[test]
fn a_pause_costs_its_stall_and_the_late_return() {
    let commits =
        every_half_second(0.0, 5.0, 1).chain(every_half_second(6.0, 16.0, 2)).chain(every_half_second(16.5, 20.0, 3));
    let scores = score(&[(5.0, PAUSE), (15.0, r#""undo","id":"p""#)], commits);
    // 30 worker-seconds could have given 60 batches; there were 2 x 10 + 21 + 2 x 8.
    assert_eq!((scores.goodput, scores.epochs, scores.healthy_removed), (Some(0.95), 3, 0));
    let stalls: Vec<_> = scores.stalls.iter().map(|stall| (stall.at_s, stall.undo, stall.stall_ms)).collect();
    assert_eq!(stalls, [(5.0, false, 500.0), (15.0, true, 0.0)]);
}

#[test]
fn a_gap_that_runs_to_the_end_counts() {
    assert_eq!(score(&[(5.0, PAUSE)], every_half_second(0.0, 5.0, 1)).stalls[0].stall_ms, 14_500.0);
}

#[test]
fn a_removal_under_no_fault_is_counted_and_costs_goodput() {
    let scores = score(&[], every_half_second(0.0, 10.0, 1).chain(every_half_second(10.5, 20.0, 2)));
    assert_eq!((scores.healthy_removed_labels, scores.goodput), (vec!["b".to_owned()], Some(0.75)));
}

/// A status which says that `b` was removed by this epoch, at this time.
fn removal_of_b(epoch: u64, at_s: f64) -> String {
    let removal = format!(r#"{{"epoch":{epoch},"at_us":{},"workers":["h1.1"]}}"#, us(at_s));
    let rest = r#""leader":"","committed":0,"members":1,"learners":0,"steps":[],"epochs":[]"#;
    format!(r#""status","epoch":{epoch},{rest},"removals":[{removal}]"#)
}

#[test]
fn removals_count_once_each_whether_or_not_their_epochs_commit_a_step() {
    let (first, second, last) = (removal_of_b(2, 6.0), removal_of_b(4, 8.0), removal_of_b(6, 15.1));
    let statuses = [(6.5, &*first), (8.5, &second), (15.5, &last)];
    let until_the_last = || every_half_second(0.0, 5.0, 1).chain(every_half_second(10.0, 15.0, 5));
    assert_eq!(score(&statuses, until_the_last()).healthy_removed, 3);
    assert_eq!(score(&statuses, until_the_last().chain(every_half_second(16.0, 20.0, 6))).healthy_removed, 3);
    assert_eq!(score(&[(5.0, PAUSE), (6.5, &first)], every_half_second(0.0, 5.0, 1)).healthy_removed, 0);
}

#[test]
fn slow_workers_and_joiners_count_by_the_schedule() {
    let slow = r#""fault","id":"s","do":"slow","target":"worker","effect":"slow","factor":4,"workers":["b"]"#;
    let more = [(0.0, slow), (5.0, r#""due","label":"c","host":"h2","machine":0"#)];
    let scores = score(&more, every_half_second(0.0, 20.0, 2));
    assert_eq!((scores.goodput, scores.never_admitted), (Some(20.0 / (20.0 + 5.0 + 15.0)), 1));
}

#[test]
fn a_worker_is_not_able_until_it_has_imported_pytorch() {
    use instep_check::history::{Batch, Birth, History, Job, Record::Imported};
    let (model, finish) = (instep_check::recipe::Model::of(&workload()), workload().step.finish);
    let job = Job { model, compute_us: 500_000, batch: Batch::PerWorker(8), finish };
    let birth = Birth { label: "b".to_owned(), at_us: us(-1.0), job };
    let account = Account::of(&events(&[]), &[History { birth, records: vec![(us(4.0), Imported)] }]);
    assert_eq!(["a", "b"].map(|label| account.workers[label].able_s(&(us(0.0)..us(20.0)))), [20.0, 16.0]);
}

#[test]
fn the_leaders_cpu_is_that_of_whoever_led() {
    let usage =
        |role, cpu_s| format!(r#""usage","role":"{role}","name":"c0","pid":1,"cpu_s":{cpu_s},"rss_bytes":1048576"#);
    let lines = [usage("standby", 3.0), usage("standby", 4.0), usage("leader", 9.0)];
    let scores = score(&[(0.0, &lines[0]), (10.0, &lines[1]), (20.0, &lines[2])], every_half_second(0.0, 20.0, 1));
    assert_eq!(
        (scores.leader_cpu_cores, scores.runtime.total.cpu_cores, scores.runtime.total.peak_mib),
        (0.25, 0.3, 1.0)
    );
}

#[test]
fn only_faults_that_stop_everything_excuse_a_silence() {
    let leader = r#""fault","id":"l","do":"kill","target":"leader","effect":"gone","names":["c0"]"#;
    let account = Account::of(&events(&[(2.0, PAUSE), (5.0, leader), (8.0, r#""undo","id":"l""#)]), &[]);
    let mut workload = workload();
    assert_eq!(account.circumstances(Some(&workload)).halts, std::slice::from_ref(&(us(5.0)..us(8.0))));
    workload.fleet.coordinators = 3;
    assert_eq!(account.circumstances(Some(&workload)).halts, []);
}

#[test]
fn only_a_fault_from_outside_excuses_lost_histories() {
    let inside = r#""fault","id":"v","do":"vanish","target":"host","effect":"gone","workers":["b"]"#;
    let outside = r#""fault","id":"v","do":"vanish","target":"host","effect":"gone","machines":[1]"#;
    let [inside, outside] =
        [inside, outside].map(|fault| Account::of(&events(&[(5.0, fault)]), &[]).circumstances(None));
    assert!(!inside.histories_lost && inside.unsynced.is_empty() && inside.stopped.contains("b"));
    assert!(outside.histories_lost && outside.unsynced.contains("b") && !outside.stopped.contains("a"));
}

#[test]
fn an_empty_directory_fails_and_still_gets_its_reports() {
    let folder = tempfile::tempdir().unwrap();
    assert!(!crate::write(&[folder.path().to_owned()], folder.path()).unwrap().passed());
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(folder.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["violations"][0]["promise"], "evidence");
    assert!(crate::write(&[folder.path().join("absent")], folder.path()).is_err());
}

#[test]
fn a_worker_is_healthy_between_its_faults_and_those_of_its_host() {
    let cut = r#""fault","id":"c","do":"cut","target":"host","effect":"unable","names":["h1"],"workers":["b"]"#;
    let late = r#""due","label":"c","host":"h1","machine":1"#;
    let more = [(2.0, cut), (3.0, late), (4.0, PAUSE), (5.0, r#""undo","id":"c""#), (7.0, r#""undo","id":"p""#)];
    let healthy = Account::of(&events(&more), &[]).circumstances(None).healthy;
    assert_eq!(healthy["b"], [us(-1.0)..us(2.0), us(7.0)..u64::MAX]);
    assert_eq!(healthy["c"], std::slice::from_ref(&(us(5.0)..u64::MAX)));

    let capped = r#""launch","machine":1,"machines":2,"cores":4,"capped":true"#;
    assert!(Account::of(&events(&[(-2.0, capped)]), &[]).circumstances(None).healthy.is_empty());
}

#[test]
fn the_wait_after_the_end_counts_only_if_every_machine_waited_in_vain() {
    let more = [(20.1, r#""end""#), (50.0, r#""stood_still""#), (51.0, r#""stood_still""#)];
    let watched_us = |more| Account::of(&events(more), &[]).circumstances(None).watched_us;
    assert_eq!((watched_us(&more), watched_us(&more[..2])), (Some(us(50.0)), None));
}

#[test]
fn an_exit_after_the_end_is_an_error_until_some_machine_stops_its_processes() {
    let exit = (25.0, r#""exited","name":"b","how":"killed""#);
    let errors = |other| Account::of(&events(&[exit, other]), &[]).errors.len();
    assert_eq!(errors((20.1, r#""end""#)), 1);
    assert_eq!([errors((24.0, r#""stopping""#)), errors((24.0, r#""destroyed""#))], [0, 0]);
    // A machine that is interrupted during the run is only preempted.
    assert_eq!([errors((26.0, r#""stopping""#)), errors((10.0, r#""stopping""#))], [1, 1]);
}

#[test]
fn epochs_that_skip_ahead_count_once_each() {
    assert_eq!(score(&[], every_half_second(0.0, 10.0, 1).chain(every_half_second(10.5, 20.0, 1_000_001))).epochs, 2);
}

#[test]
fn a_host_that_cannot_reach_the_leader_is_healthy_and_an_outage_excuses_only_a_silence() {
    let cut =
        r#""fault","id":"c","do":"cut_control","target":"host","effect":"healthy","names":["h1"],"workers":["b"]"#;
    let outage = r#""fault","id":"o","do":"outage","target":"store","effect":"healthy""#;
    let more = [(9.0, cut), (12.0, outage), (14.0, r#""undo","id":"o""#)];
    let scores = score(&more, every_half_second(0.0, 10.0, 1).chain(every_half_second(10.5, 20.0, 2)));
    assert_eq!((scores.healthy_removed, scores.goodput, scores.stalls.len()), (1, Some(0.75), 3));
    let circumstances = Account::of(&events(&more), &[]).circumstances(Some(&workload()));
    assert_eq!(circumstances.halts, std::slice::from_ref(&(us(12.0)..us(14.0))));
    assert!(circumstances.faults["b"].of_host.is_empty());
}

#[test]
fn a_fault_of_a_worker_is_no_fault_of_its_host() {
    let cut = r#""fault","id":"c","do":"cut","target":"host","effect":"unable","names":["h0"],"workers":["a"]"#;
    let faults = Account::of(&events(&[(2.0, cut), (4.0, PAUSE)]), &[]).circumstances(None).faults;
    assert!(faults["a"].own.is_empty() && faults["a"].of_host.contains(&(us(2.0)..u64::MAX)));
    assert!(faults["b"].of_host.is_empty() && faults["b"].own.contains(&(us(4.0)..u64::MAX)));
}

#[test]
fn samples_of_the_store_the_cores_and_the_plan_are_added_up() {
    let store = r#""store","requests":300,"puts":200,"bytes_put":7,"bytes_got":5"#;
    let cpu = |machine, steal_s| format!(r#""cpu","machine":{machine},"total_s":40,"steal_s":{steal_s}"#);
    let status = r#""status","leader":"","committed":9,"epoch":1,"members":2,"learners":0,"epochs":[],
        "steps":[{"step":1},{"step":2},{"step":3,"planned":true},{"step":4,"planned":true},{"step":5,"planned":true}]"#;
    let cpus = [cpu(0, 0), cpu(1, 4), cpu(1, 12)];
    let more = [(10.0, store), (20.0, store), (20.0, &cpus[0]), (10.0, &cpus[1]), (20.0, &cpus[2]), (5.0, status)];
    let scores = score(&more, every_half_second(0.0, 20.0, 1));
    assert_eq!(scores.store.map(|it| (it.puts_per_s, it.bytes_put, it.bytes_got)), Some((20.0, 14, 10)));
    assert_eq!(scores.cpu_steal.map(|it| (it.mean, it.worst, it.worst_machine)), Some((0.1, 0.2, 1)));
    assert_eq!(scores.plan_hit_rate, Some(0.75));
}
