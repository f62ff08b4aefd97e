//! The screen, character for character. After a deliberate change, run these with `INSTA_UPDATE=always`.

use instep_protocol::job_state::EpochNote;
use instep_protocol::status::{LastMismatch, StepTimes};
use instep_protocol::{Epoch, Generation, Step, Term};

use super::*;

fn fleet(hosts: usize, each: usize) -> Status {
    let host = |host| HostStatus {
        catching_up: None,
        id: format!("{host:016x}"),
        name: format!("spot-{host}"),
        address: format!("10.0.1.{host}:7100"),
        zone: None,
        program_version: None,
        delegate: None,
        silent_ms: 20,
        disk_failing: false,
        has_notice: false,
        cannot_reach: Vec::new(),
        thin_line: None,
        share: None,
        network: Default::default(),
        storage: Default::default(),
        workers: (1..=each).map(|serial| (format!("{host:016x}.{serial}"), WorkerState::Waiting)).collect(),
    };
    let (hosts, members): (Vec<_>, _) = ((0..hosts).map(host).collect(), (hosts * each) as u32);
    let step = |step| StepTimes {
        step: Step(step),
        samples: u64::from(members) * 8,
        members,
        able: members,
        compute_ms: 300.,
        straggle_ms: 4.,
        exchange_ms: 12.,
        ledger_ms: 2.5,
        straggler: format!("spot-{}", step % 2),
        ..StepTimes::default()
    };
    Status {
        job: Some("5f3a9c0e7b21d846".into()),
        generation: Generation(1),
        store: Some("s3://bucket/job".into()),
        stored: true,
        committed: Step(1200),
        agreed: Step(1200),
        samples: 1200 * u64::from(members) * 8,
        epoch: Epoch(1),
        term: Term(2),
        members: hosts.iter().flat_map(|host| &host.workers).map(|(worker, _)| worker.clone()).collect(),
        leader: Some("10.0.0.1:7000".into()),
        leading: true,
        since_commit_ms: 120,
        survives: "the loss of every host: the store has every committed step".into(),
        snapshot: Some(Step(1190)),
        min_workers: 1,
        hosts,
        epochs: vec![EpochNote { epoch: Epoch(1), step: Step(1), members, reason: "all joined".into() }],
        steps: (1137..=1200).map(step).collect(),
        ..Status::default()
    }
}

#[test]
fn a_small_job_that_is_well() {
    insta::assert_snapshot!(screen(&fleet(2, 4)));
}

#[test]
fn an_additive_job_shows_its_shares() {
    let mut status = fleet(2, 4);
    (status.hosts[0].share, status.hosts[1].share) = (Some(48), Some(16));
    let screen = screen(&status);
    assert!(screen.contains("by speed, from 4 for each member of spot-1 to 12 samples for each of spot-0"), "{screen}");
    assert!(screen.contains("4 waiting, 48 samples a step"), "{screen}");
}

#[test]
fn trouble_among_2048_workers_comes_first_and_fits_one_screen() {
    let mut status = fleet(128, 16);
    (status.since_commit_ms, status.since_step_ms, status.max_workers) = (4_200, 4_200, Some(2048));
    status.waiting_for = Some("a sign of life from spot-77".into());
    status.page = Some("http://10.0.0.1:7080/?key=00112233445566778899aabbccddeeff".into());
    status.hosts[77].silent_ms = 4_100;
    status.hosts[77].workers.iter_mut().for_each(|(_, state)| *state = WorkerState::Silent);
    status.hosts[90].disk_failing = true;
    status.hosts[120].workers[3].1 = WorkerState::Computing;
    status.steps.iter_mut().step_by(2).for_each(|step| (step.straggler, step.straggle_ms) = ("spot-120".into(), 90.));
    for epoch in 2..30 {
        let reason = "spot-é was silent for 301 ms; ".repeat(epoch as usize % 3 + 1) + "16 joined from spot-9";
        status.epochs.push(EpochNote { epoch: Epoch(epoch), step: Step(epoch * 40), members: 2048, reason });
    }
    let screen = screen(&status);
    assert!(screen.lines().count() <= 24 && screen.lines().all(|line| line.chars().count() <= 104), "{screen}");
    insta::assert_snapshot!(screen);
}

#[test]
fn a_step_that_cannot_be_rebuilt() {
    insta::assert_snapshot!(screen(&Status {
        data_lost: true,
        waiting_for: Some("a host or a store that holds the snapshot and log up to step 1200".into()),
        survives: "no loss: part of the snapshot or log has no copy on a reachable host".into(),
        members: Vec::new(),
        hosts: Vec::new(),
        steps: Vec::new(),
        ..fleet(2, 4)
    }));
}

#[test]
fn a_standby_claims_only_what_the_ledger_says() {
    insta::assert_snapshot!(screen(&Status { leading: false, hosts: Vec::new(), steps: Vec::new(), ..fleet(2, 4) }));
}

#[test]
fn a_ledger_that_may_be_old_is_not_taken_at_its_word() {
    let screen = screen(&Status { recovering: true, committed: Step(7), ..fleet(2, 4) });
    assert!(
        screen.starts_with("committed    unknown until the leader has recovered;") && !screen.contains("survives"),
        "{screen}"
    );
}

#[test]
fn a_coordinator_without_a_job_claims_no_step() {
    let waiting_for = Some("`instep init`".to_owned());
    let screen = screen(&Status { leading: true, recovering: true, waiting_for, ..Status::default() });
    assert!(screen.contains("no job has been created") && screen.contains("`instep init`"), "{screen}");
    assert!(!screen.contains("step 0") && !screen.contains("survives"), "{screen}");
}

#[test]
fn a_step_that_is_agreed_is_not_called_committed() {
    let screen = screen(&Status { agreed: Step(1202), ..fleet(2, 4) });
    assert!(screen.starts_with("committed    step 1200 ") && screen.contains("; step 1202 is agreed"), "{screen}");
}

#[test]
fn snapshots_that_keep_failing_are_news_and_one_is_not() {
    let (committed, snapshot, why) = (Step(900), Some(Step(100)), Some("it missed its deadline".to_owned()));
    let status = Status { committed, snapshot, snapshot_failure: why, failed_snapshots: 1, ..fleet(2, 4) };
    assert!(!screen(&status).contains("failed"));
    let screen = screen(&Status { failed_snapshots: 3, ..status });
    assert!(
        screen.contains("3 in a row failed, so the log has grown to 800 steps: it missed its deadline"),
        "{screen}"
    );
}

#[test]
fn the_last_mismatch_is_shown_with_its_age() {
    let message = r#"step 7, epoch 2: "loss" is missing on ranks 0-5 but f32[] on rank 6 (spot-3, pid 41)"#;
    let last_mismatch = Some(LastMismatch { message: message.into(), ago_ms: 12_300, ..LastMismatch::default() });
    let shown = screen(&Status { mismatches: 4, last_mismatch, ..fleet(2, 4) });
    assert!(shown.contains(&format!("\nmismatch     12.3 s ago (the last of 4), in {message}\n")), "{shown}");
    assert!(!screen(&fleet(2, 4)).contains("mismatch"));
}
