//! Ledgers: compare-and-append that may be slow, land twice or after its caller has died, or go back in time.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::{Page, Uptime};
use instep_protocol::job_state::{Body, Item, JobState};
use instep_protocol::{JobId, Time, encode};
use rustc_hash::FxHashSet;

use crate::Promise;
use crate::control::Input;
use crate::oracle::{Authority, broken};
use crate::storage::is_fence;
use crate::world::{Event, Pid, World, ms, trace};

/// The most that one append or one message may take. etcd refuses three times as much.
pub const REQUEST_BYTES: usize = 512 << 10;
/// So many of the last writes may still have a copy on its way when a ledger is restored.
const RECENT_CALLS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LedgerId(pub usize);

impl LedgerId {
    pub const FLEET: Self = Self(0);
    pub const RIVAL: Self = Self(1);
    pub const STRAY: Self = Self(2);
}

#[derive(Clone)]
pub enum Request {
    Append(u64, Option<u64>, Rc<Item>),
    Read(u64),
    Pulse { lacks_hosts: bool },
    Uptime,
    Compact(u64, Option<u64>),
}

#[derive(Clone)]
pub struct Call {
    pub control: Pid,
    pub seat: usize,
    pub request: Request,
    /// Its caller has given up on it and called again, so nobody hears the answer.
    pub stray: bool,
    pub sent: Time,
}

#[derive(Default)]
pub struct Ledger {
    /// Also those that were compacted, since an old copy of the ledger still has them.
    items: Vec<Item>,
    first: usize,
    pulse: u64,
    leader_lacks_hosts: bool,
    /// What the items add up to.
    pub state: JobState,
    recent: VecDeque<Call>,
    restored: Time,
    /// The seat that gave it its job, and when. Only that seat has a clock to measure the uptime since then.
    created: Option<(usize, Time)>,
    pub down_until: Time,
    /// Until then, calls time out and are repeated.
    pub flaky_until: Time,
}

fn fold(state: &mut JobState, item: &Item) {
    match item {
        Item::Entry(entry) => drop(state.apply(entry)),
        Item::Checkpoint(whole) => state.clone_from(whole),
    }
}

impl Ledger {
    /// The origins of the pieces of every attempt and snapshot that its items have begun.
    pub fn known_origins(&self) -> FxHashSet<u64> {
        let hash = |item: &Item| match item {
            Item::Entry(entry) => match entry.body {
                Body::SnapshotBegun(_, id) => id,
                _ => entry.id().hash,
            },
            Item::Checkpoint(state) => state.attempt.hash,
        };
        self.items.iter().map(hash).collect()
    }

    pub fn end(&self) -> usize {
        self.items.len()
    }

    pub fn stored(&self) -> usize {
        self.items.len() - self.first
    }

    pub fn last_append(&self) -> Option<Call> {
        self.recent.iter().find(|call| matches!(call.request, Request::Append(..))).cloned()
    }

    /// Whether none of its items is of another job.
    pub fn has_had_only(&self, job: JobId) -> bool {
        !self.items.iter().any(|item| matches!(item, Item::Checkpoint(state) if state.job != Some(job)))
    }

    pub fn was_restored(&self) -> bool {
        self.restored > Time::ZERO
    }

    pub fn newest_record(&self) -> Option<&Arc<CommitRecord>> {
        self.state.job.map(|_| &self.state.commit)
    }

    /// No copy of an earlier call arrives after the next restore.
    pub fn forget_recent_calls(&mut self) {
        self.recent.clear();
    }

    pub fn copy_from(&mut self, other: &Self, end: usize) {
        self.items.clone_from(&other.items);
        self.rewind(end);
    }

    /// Appends a checkpoint, and lets all before it go.
    pub fn compact_to(&mut self, checkpoint: Item) {
        self.first = self.items.len();
        fold(&mut self.state, &checkpoint);
        self.items.push(checkpoint);
    }

    /// The bytes of the items that it has not let go.
    pub fn saved(&self) -> impl Iterator<Item = Vec<u8>> {
        self.items[self.first..].iter().map(Item::to_saved)
    }

    /// Becomes what it was when it had this length.
    fn rewind(&mut self, end: usize) {
        self.items.truncate(end);
        self.first = self.items.iter().rposition(|item| matches!(item, Item::Checkpoint(_))).unwrap_or(0);
        self.pulse /= 2;
        self.state = JobState::default();
        for item in &self.items[self.first..] {
            fold(&mut self.state, item);
        }
    }

    fn read(&self, from: u64) -> Page {
        let first = (from as usize).clamp(self.first, self.items.len());
        let page = Page::decode(first as u64, self.items[first..].iter().map(Item::to_saved), self.pulse);
        Page { leader_lacks_hosts: self.leader_lacks_hosts, ..page.expect("our own items") }
    }
}

impl World {
    pub fn is_shared(&self, ledger: LedgerId) -> bool {
        ledger == LedgerId::FLEET && self.scenario.shared_ledger
    }

    /// A ledger loses all items from `end` on. Copies of the last calls to etcd arrive within `longest` afterwards.
    pub fn restore_ledger(&mut self, id: LedgerId, end: usize, longest: Duration) {
        let ledger = &mut self.ledgers[id.0];
        let mut state = JobState::default();
        let mut kept = FxHashSet::default();
        for item in ledger.items.iter().take(end) {
            fold(&mut state, item);
            kept.insert(state.commit.id);
        }
        self.oracle.records.loses(Authority::Ledger(id), |record| !kept.contains(&record));
        if !kept.contains(&ledger.state.commit.id) && ledger.state.job.is_some() {
            self.oracle.records.note_rollback(Authority::Ledger(id));
        }
        ledger.rewind(end);
        ledger.restored = self.now;
        for call in std::mem::take(&mut ledger.recent) {
            if self.dice.ledger.one_in(3) {
                let delay = self.dice.ledger.up_to(longest);
                self.after(delay, Event::Ledger(Call { stray: true, ..call }));
            }
        }
    }

    pub fn call_ledger(&mut self, call: Call) {
        let id = self.ledger_of(call.seat);
        let mut delay = self.dice.ledger.about(self.scenario.latency);
        if self.now < self.ledgers[id.0].flaky_until && self.dice.ledger.one_in(2) {
            delay += self.dice.ledger.up_to(ms(1_000));
            let latest = if self.dice.ledger.one_in(4) { ms(12_000) } else { ms(1_500) };
            let stray_delay = self.dice.ledger.up_to(latest);
            self.after(stray_delay, Event::Ledger(Call { stray: true, ..call.clone() }));
        }
        if self.is_shared(id) && !matches!(call.request, Request::Read(_) | Request::Uptime) {
            let recent = &mut self.ledgers[id.0].recent;
            recent.truncate(RECENT_CALLS - 1);
            recent.push_front(call.clone());
        }
        self.at(self.ledger_opens(call.seat) + delay, Event::Ledger(call));
    }

    /// When a seat can next reach its ledger. Only a shared one is across the network.
    fn ledger_opens(&self, seat: usize) -> Time {
        let is_remote = self.is_shared(self.ledger_of(seat));
        if is_remote { self.now.max(self.net.cut_until(self.net.seat(seat), self.net.ledger())) } else { self.now }
    }

    pub fn serve_ledger(&mut self, call: Call) {
        let id = self.ledger_of(call.seat);
        let orphan = self.seats[call.seat].process != Some(call.control);
        let was_restored = call.sent <= self.ledgers[id.0].restored && self.ledgers[id.0].was_restored();
        if orphan && !self.is_shared(id) && (self.seats[call.seat].process.is_some() || was_restored) {
            // A file takes no more writes from a dead process once it is replaced, or a successor has locked it.
            return;
        }
        let ledger = &mut self.ledgers[id.0];
        if self.now < ledger.down_until {
            let wait = ledger.down_until - self.now + self.dice.ledger.up_to(ms(100));
            return self.after(wait, Event::Ledger(call));
        }
        self.tally.add("ledger calls that crossed a restore", u64::from(was_restored));
        let answer = match &call.request {
            Request::Append(position, after, item) => {
                let position = *position as usize;
                let at_end = position == ledger.end();
                if at_end && after.is_some() && *after != ledger.items.last().map(Item::mark) {
                    self.count("appends that were meant for another history");
                } else if at_end {
                    if ledger.state.job.is_none() && matches!(&**item, Item::Checkpoint(_)) && !call.stray {
                        ledger.created = Some((call.seat, call.sent));
                    }
                    self.tally.add("appends that landed late", u64::from(orphan || call.stray));
                    if call.stray && matches!(&**item, Item::Entry(entry) if matches!(entry.body, Body::Term { .. })) {
                        self.late_claim_at = self.now;
                    }
                    self.land(id, item, &call);
                }
                let ledger = &self.ledgers[id.0];
                let landed = ledger.items.get(position).filter(|_| position >= ledger.first) == Some(item);
                self.tally.add("appends that were fenced", u64::from(!landed));
                Input::Appended(landed)
            }
            Request::Read(from) => Input::Page(ledger.read(*from)),
            // Any outage is taken to end with a restart or an election.
            Request::Uptime => {
                let since = ledger.restored.max(ledger.down_until);
                let is_since_creation = ledger.created.is_some_and(|(seat, at)| seat == call.seat && at > since);
                Input::Uptime(Uptime { at_least: self.now - since, is_since_creation })
            }
            Request::Pulse { lacks_hosts } => {
                ledger.leader_lacks_hosts = *lacks_hosts;
                if call.stray {
                    self.late_pulse_at = self.now;
                }
                return ledger.pulse += 1;
            }
            Request::Compact(before, _) if *before as usize > ledger.end() => return,
            Request::Compact(before, Some(kept))
                if ledger.items.get(*before as usize).map(Item::mark) != Some(*kept) =>
            {
                return self.count("compactions that were meant for another history");
            }
            Request::Compact(before, _) => return ledger.first = ledger.first.max(*before as usize),
        };
        if !call.stray {
            let arrival = self.ledger_opens(call.seat) + self.dice.ledger.about(self.scenario.latency);
            self.at(arrival, Event::Control(call.control, answer));
        }
    }

    pub fn check_size(&mut self, what: &str, bytes: usize) {
        if bytes > REQUEST_BYTES {
            self.check(broken(Promise::Bounded, format!("{what} has {bytes} bytes")));
        }
    }

    fn land(&mut self, id: LedgerId, item: &Item, call: &Call) {
        self.check_size("an append", encode(item).len());
        let mut state = std::mem::take(&mut self.ledgers[id.0].state);
        let (job, before) = (state.job, state.commit.clone());
        fold(&mut state, item);
        trace!(
            self,
            Story,
            "ledger{} {} from c{}: {}",
            id.0,
            self.ledgers[id.0].end(),
            call.seat,
            describe(item, &state)
        );
        let record = &state.commit;
        let is_new = state.job.is_some() && record.id != before.id;
        // A closing record goes through the authority that it closes.
        // It is repeated only in a ledger, when a witness is lost.
        let had_store = match (record.is_closing, before.is_closing) {
            (true, true) => &None,
            (true, false) => &before.store,
            (false, _) => &record.store,
        };
        let is_copy = record.is_closing && matches!(item, Item::Checkpoint(_));
        if is_new && had_store.is_none() && !is_copy {
            self.ledgers[id.0].state = JobState { job, commit: before.clone(), ..JobState::default() };
            self.note_record(Authority::Ledger(id), call.control, record);
        }
        if is_new && id == LedgerId::FLEET && record.ballot() == before.ballot() {
            self.note_copies(&before, record);
        }
        self.tally.add("snapshots", u64::from(is_new && record.snapshot != before.snapshot));
        self.tally.add("hashes saved ahead of a commit", u64::from(is_new && record.result_hash != before.result_hash));
        self.tally.add("stores changed", u64::from(is_new && record.is_closing));
        let has_costs = matches!(item, Item::Entry(it) if matches!(it.body, Body::Agree { costs: Some(_), .. }));
        self.tally.add("changes of shares", u64::from(has_costs));
        self.oracle.records.opens(self.now, &state);
        let is_routine = match item {
            Item::Entry(entry) => match &entry.body {
                Body::Agree { proposal, .. } => proposal.is_none(),
                Body::Commit(update) => !update.segments.is_empty() && update.quorums.is_none(),
                _ => false,
            },
            Item::Checkpoint(_) => false,
        };
        self.tempt_fate(if is_routine { 30 } else { 4 });
        let ledger = &mut self.ledgers[id.0];
        ledger.state = state;
        ledger.items.push(item.clone());
    }
}

pub fn describe_record(record: &CommitRecord) -> String {
    let CommitRecord { id, quorums, store, epoch_limit, keep_from, .. } = record;
    let kind = match (is_fence(record), record.is_closing) {
        (true, _) => format!("fence of job {}, store {store:?},", record.job),
        (_, true) => format!("closing record, to {store:?},"),
        _ => "record".into(),
    };
    let snapshot = record.snapshot.as_ref().map(|snapshot| snapshot.step.0);
    format!(
        "{kind} {}/{}/{}: step {}, snapshot {snapshot:?}, keep {keep_from}, epochs < {epoch_limit}, witnesses {:?} {:?}",
        id.generation, id.term, id.sequence, record.step, quorums.witnesses, quorums.earlier
    )
}

fn describe(item: &Item, state: &JobState) -> String {
    let (head, epoch) = (state.head.index, state.epoch());
    let members = || state.membership.workers().map(|worker| crate::worker::name(&worker)).collect::<Vec<_>>();
    let Item::Entry(entry) = item else {
        let record = describe_record(&state.commit);
        return format!("checkpoint #{head}, agreed {}, epoch {epoch} of {:?}; {record}", state.agreed, members());
    };
    let what = match &entry.body {
        Body::Term { .. } => "claim".into(),
        Body::Propose(_) => "proposal".into(),
        Body::Agree { step, .. } => format!("step {} agreed by #{}", step.step, step.attempt.index),
        Body::Retry { cause, .. } => format!("retry: {cause}"),
        Body::Commit(_) => describe_record(&state.commit),
        Body::Finish => "finish".into(),
        Body::LaterPieces(pieces) => format!("later pieces {pieces:?}"),
        Body::Closed => "closed".into(),
        Body::Resumed(_) => "resumed".into(),
        Body::Deserted => "deserted".into(),
        Body::Damaged(objects) => format!("{} objects are damaged", objects.len()),
        Body::Contest(_) => "the newest result is contested".into(),
        Body::SnapshotBegun(step, _) => format!("a snapshot of step {step} is begun"),
        Body::Reserve(reserve) => format!("a reserve of step {}", reserve.snapshot.step),
        Body::Forecast(forecast) => format!("{forecast:?}"),
        Body::FailedReplay(_, limit) => format!("a replay fails after step {}", limit.step),
        Body::ProgramWrong => "the program has a mistake".into(),
        Body::StateChanged => "a loop has changed the state".into(),
        Body::ReplayLimit(limit) => format!("replays end after {:?}", limit.map(|limit| limit.step)),
    };
    let change =
        entry.body.proposal().map(|proposal| format!(" (epoch {epoch} of {:?}: {})", members(), proposal.reason));
    format!("#{head} {what}{}", change.unwrap_or_default())
}

/// Not `Electorate::has_vote`, or a mistake in that would be its own excuse.
pub fn has_vote(state: &JobState, worker: instep_protocol::WorkerId) -> bool {
    state.standing.proved.is_empty() || !state.trials.contains_key(&worker)
}
