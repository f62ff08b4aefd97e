//! Cold starts that the simulator once got wrong. They are too rare among its seeds to be left to chance.

use std::sync::Arc;
use std::time::Duration;

use instep_protocol::coordinator::{Action, Config, Coordinator, Page, TICK};
use instep_protocol::membership::{Crew, HostInfo, Member, Membership};
use instep_protocol::message::{Hello, Holdings, ToHost, ToLeader};
use instep_protocol::record::{Body, Item, Record};
use instep_protocol::saved::{Commit, Manifest, RoundPlan, Slice};
use instep_protocol::{AttemptId, HostId, JobId, Step, Time};

const JOB: JobId = JobId(1);

/// One coordinator, with a ledger, hosts and a store that answer at once.
struct Start {
    machine: Coordinator,
    now: Time,
    ledger: Vec<Item>,
    hosts: Vec<(HostId, Holdings)>,
    store: Option<Holdings>,
}

impl Start {
    fn new(ledger: Option<Record>, store: Option<Holdings>) -> Self {
        Self::with(ledger, store, Config::default())
    }

    fn with(ledger: Option<Record>, store: Option<Holdings>, config: Config) -> Self {
        let url = store.as_ref().map(|_| "file://store".into());
        let config = Config { address: "c:1".into(), copies: 3, store: url, shared_ledger: true, ..config };
        let ledger =
            Vec::from_iter(ledger.map(|record| Item::Checkpoint(Box::new(Record { surveyed: attempt(0), ..record }))));
        Self { machine: Coordinator::new(config), now: Time::ZERO, ledger, hosts: Vec::new(), store }
    }

    /// A host that has restarted on this disk.
    fn connect(&mut self, disk: u32, held: Holdings) {
        let host = HostInfo { id: HostId { disk, boot: 1 }, ..HostInfo::default() };
        let sealed = held.seals.iter().map(|seal| (seal.attempt, seal.step)).max();
        let job = (held != Holdings::default()).then_some(JOB);
        self.hosts.push((host.id, held));
        self.machine.handle_hello(self.now, Hello { host, job, sealed });
    }

    /// Runs for longer than any grace, and returns the step that the job goes on after, if it does.
    fn settle(&mut self) -> Option<u64> {
        let end = self.now + Duration::from_secs(4);
        while self.now < end {
            self.now += TICK;
            self.machine.handle_tick(self.now);
            while let Some(action) = self.machine.poll() {
                self.perform(action);
            }
        }
        let record = self.machine.record();
        (self.machine.is_leader() && !record.in_doubt).then_some(record.committed.0)
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Read { from } => {
                let page = Page { first: from, items: self.ledger[from as usize..].to_vec(), pulse: 0 };
                self.machine.handle_page(self.now, page);
            }
            Action::Append { item, .. } => {
                self.ledger.push(item);
                self.machine.handle_appended(self.now, true);
            }
            Action::Send(to, ToHost::Survey(_)) => {
                for (host, held) in self.hosts.iter().filter(|(host, _)| to.contains(host)) {
                    self.machine.handle_message(self.now, *host, ToLeader::Holdings(Box::new(held.clone())));
                }
            }
            Action::SurveyStore(query) => self.machine.handle_store_holdings(query, self.store.clone().unwrap()),
            _ => {}
        }
    }
}

/// The attempt that commits a step.
fn attempt(step: u64) -> AttemptId {
    AttemptId { index: 10 * step, hash: step }
}

fn manifest(step: u64) -> Arc<Manifest> {
    let (index, slices) = (10 * step + 1, vec![Slice::default()]);
    Arc::new(Manifest { job: JOB, index, step: Step(step), attempt: attempt(step), slices, ..Manifest::default() })
}

/// Of one shard, which disks 1, 2 and 3 were to keep.
fn seal(step: u64) -> Arc<Commit> {
    let keepers = vec![(1..=3).map(|disk| HostId { disk, boot: 0 }).collect()];
    let (rounds, attempt, parent) =
        (vec![RoundPlan { keepers, ..RoundPlan::default() }], attempt(step), attempt(step - 1));
    Arc::new(Commit { job: JOB, step: Step(step), attempt, parent, rounds, stored: true, ..Commit::default() })
}

fn holdings(snapshot: u64, sealed: &[u64], logged: &[u64]) -> Holdings {
    Holdings {
        record: None,
        manifests: vec![manifest(snapshot)],
        seals: sealed.iter().copied().map(seal).collect(),
        pieces: logged.iter().map(|&step| Commit::shard_key(Step(step), attempt(step), 0)).collect(),
    }
}

fn record(step: u64, index: u64) -> Record {
    let (head, committed, last_committed) = (AttemptId { index, hash: 7 }, Step(step), attempt(step));
    Record {
        job: Some(JOB),
        head,
        attempt: head,
        committed,
        last_committed,
        snapshot: Some(manifest(step)),
        ..Record::default()
    }
}

#[test]
fn a_step_that_disks_have_and_the_store_lacks_was_never_reported() {
    for (in_store, end) in
        [(holdings(0, &[1, 2], &[1]), 1), (holdings(0, &[1], &[1, 2]), 1), (holdings(0, &[1, 2], &[1, 2]), 2)]
    {
        let mut start = Start::new(None, Some(in_store));
        start.connect(1, holdings(0, &[1, 2], &[1, 2]));
        assert_eq!(start.settle(), Some(end));
    }
}

#[test]
fn a_job_goes_on_from_a_first_snapshot_that_no_host_was_told_of() {
    let mut start = Start::new(Some(record(0, 2)), None);
    start.connect(1, Holdings { pieces: manifest(0).pieces().map(|(key, ..)| key).collect(), ..Holdings::default() });
    assert_eq!(start.settle(), Some(0));
}

#[test]
fn seals_without_a_manifest_are_not_taken_for_a_new_job() {
    let mut start = Start::new(None, None);
    start.connect(1, Holdings { manifests: Vec::new(), ..holdings(0, &[1], &[1]) });
    assert_eq!(start.settle(), None);
    assert!(start.machine.status().data_lost);
}

#[test]
fn a_host_that_comes_after_an_empty_one_brings_all_its_steps() {
    for steps in [&[4][..], &[4, 5]] {
        let mut start = Start::new(None, None);
        start.connect(9, Holdings::default());
        assert_eq!(start.settle(), Some(0));
        (1..=2).for_each(|disk| start.connect(disk, holdings(3, steps, steps)));
        assert_eq!(start.settle(), steps.last().copied());
    }
}

#[test]
fn one_old_disk_cant_say_that_a_step_was_never_saved() {
    let mut start = Start::new(Some(record(0, 2)), None);
    start.connect(9, holdings(0, &[1, 2], &[]));
    start.connect(1, holdings(0, &[1], &[1]));
    assert_eq!(start.settle(), None);
    start.connect(2, holdings(0, &[1, 2], &[1, 2]));
    assert_eq!(start.settle(), Some(2));
}

#[test]
fn a_host_that_remembers_a_further_step_outweighs_a_higher_index() {
    let mut start = Start::new(Some(record(8, 100_000)), None);
    start.connect(1, Holdings { record: Some(record(9, 95)), ..holdings(8, &[9], &[9]) });
    assert_eq!(start.settle(), Some(9));
}

#[test]
fn a_checkpoint_that_landed_on_another_history_is_passed_over() {
    let mut start = Start::new(None, None);
    let claim = Body::Term { leader: "c:1".into(), nonce: 0, limits: Default::default(), cold: true };
    let stray = Record { surveyed: AttemptId { index: 1, hash: 1 }, ..record(8, 100_000) };
    start.ledger = vec![Item::Entry(Record::default().entry(claim)), Item::Checkpoint(Box::new(stray))];
    (1..=2).for_each(|disk| start.connect(disk, holdings(8, &[9], &[9])));
    assert_eq!(start.settle(), Some(9));
}

#[test]
fn a_ledger_that_never_opened_an_attempt_cant_say_that_it_was_void() {
    let mut start = Start::new(Some(record(0, 2)), None);
    start.connect(9, holdings(0, &[1], &[]));
    assert_eq!(start.settle(), None);
    start.connect(1, holdings(0, &[1], &[1]));
    assert_eq!(start.settle(), Some(1));
}

/// All of step 1, which began an epoch of disks 1 to 4.
fn first_step() -> Holdings {
    let seal = Commit { disks: vec![1, 2, 3, 4], ..(*seal(1)).clone() };
    Holdings { seals: vec![Arc::new(seal)], ..holdings(0, &[], &[1]) }
}

fn with_members(record: Record) -> Record {
    let host = |disk| HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() };
    let crews = (1..=4).map(|disk| Crew { host: host(disk), members: Vec::new() }).collect();
    Record { membership: Arc::new(Membership { crews, ..Membership::default() }), ..record }
}

#[test]
fn a_ledger_that_went_back_waits_for_the_one_member_that_may_have_carried_on() {
    // The second lacks no commit but the last, and is given away by an attempt that it never opened.
    for ledger in [None, Some(record(0, 2))] {
        let mut start = Start::new(ledger, None);
        (1..=3).for_each(|disk| start.connect(disk, first_step()));
        assert_eq!(start.settle(), None);
        let status = start.machine.status();
        assert!(status.in_doubt && !status.data_lost);
        assert!(status.waiting_for.unwrap().starts_with("1 of the last 4 member hosts"));
        start.connect(4, holdings(0, &[1, 2, 3], &[1, 2, 3]));
        assert_eq!(start.settle(), Some(3));
    }
}

#[test]
fn an_agent_that_stayed_up_may_have_been_cut_off_and_vouches_for_nothing() {
    let mut start = Start::new(None, None);
    start.connect(1, Holdings { record: Some(with_members(record(1, 20))), ..first_step() });
    assert_eq!(start.settle(), None);
    (2..=4).for_each(|disk| start.connect(disk, holdings(0, &[1, 2, 3], &[1, 2, 3])));
    assert_eq!(start.settle(), Some(3));
}

#[test]
fn a_ledger_with_no_sign_of_age_waits_for_nobody() {
    let mut start = Start::new(Some(with_members(record(0, 10))), None);
    let seal = Commit { attempt: record(0, 10).attempt, ..(*first_step().seals[0]).clone() };
    let pieces = seal.shards().map(|shard| shard.key).collect();
    start.connect(1, Holdings { seals: vec![Arc::new(seal)], pieces, ..first_step() });
    assert_eq!(start.settle(), Some(1));
}

#[test]
fn an_earlier_snapshot_that_is_whole_replaces_one_that_is_not() {
    let log = [seal(1)].into();
    let mut start = Start::new(Some(Record { log, ..record(1, 20) }), None);
    let mut held = holdings(0, &[1], &[1]);
    held.pieces.extend(manifest(0).pieces().map(|(key, ..)| key));
    start.connect(1, held);
    assert_eq!(start.settle(), Some(1));
    start.machine.handle_message(start.now, start.hosts[0].0, ToLeader::Missing { what: "a slice".into(), tries: 3 });
    assert!(start.machine.status().data_lost);
    assert_eq!(start.settle(), Some(1));
    assert_eq!(start.machine.status().snapshot, Some(Step(0)));
}

#[test]
fn giving_up_a_half_written_step_keeps_the_steps_that_a_member_has() {
    let host = HostInfo { id: HostId { disk: 9, boot: 1 }, ..HostInfo::default() };
    let crews = vec![Crew { host, members: vec![Member { serial: 1, pid: 1, batch: 1 }] }];
    let remembered = Record { membership: Arc::new(Membership { crews, ..Membership::default() }), ..record(1, 20) };
    let mut start = Start::with(None, None, Config { accept_data_loss: true, ..Config::default() });
    start.connect(9, Holdings { record: Some(remembered), ..holdings(0, &[1, 2], &[]) });
    assert_eq!([start.settle(), start.settle()], [None, Some(1)]);
}

#[test]
fn a_trailing_store_without_a_seal_proves_that_the_job_never_began() {
    let first = Arc::new(Manifest { trailed: true, disks: vec![1], ..(*manifest(0)).clone() });
    for (steps, end) in [(&[][..], Some(0)), (&[1], None)] {
        let mut store = Holdings { manifests: vec![first.clone()], ..holdings(0, steps, steps) };
        store.pieces.extend(first.pieces().map(|(key, ..)| key));
        let mut start = Start::with(None, Some(store), Config { store_trails: true, ..Config::default() });
        start.connect(2, Holdings::default());
        assert_eq!(start.settle(), end);
    }
}
