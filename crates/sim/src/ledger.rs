//! The ledger: compare-and-append that may be slow, land twice or after its caller has died, or go back in time.

use instep_protocol::coordinator::Page;
use instep_protocol::record::{Body, Item, Record};
use instep_protocol::{Step, Time};

use crate::control::Input;
use crate::world::{Event, Pid, World, ms, trace};

#[derive(Clone)]
pub enum Request {
    Append(u64, Option<u64>, Box<Item>),
    Read(u64),
    Pulse,
    Compact(u64, Option<u64>),
}

#[derive(Clone)]
pub struct Call {
    pub control: Pid,
    pub seat: usize,
    pub request: Request,
    /// Its caller has given up on it and called again, so nobody hears the answer.
    pub stray: bool,
}

#[derive(Default)]
pub struct Ledger {
    /// Also those that were compacted, since an old copy of the ledger still has them.
    items: Vec<Item>,
    first: usize,
    pulse: u64,
    pub down_until: Time,
    /// Until then, calls time out and are repeated.
    pub flaky_until: Time,
}

impl Ledger {
    pub fn end(&self) -> usize {
        self.items.len()
    }

    pub fn stored(&self) -> usize {
        self.items.len() - self.first
    }

    /// Shows the record before and after each item from this position on.
    pub fn replay(&self, from: usize, mut show: impl FnMut(&Record, &Record)) {
        let mut record = Record::default();
        for (position, item) in self.items.iter().enumerate() {
            let before = (position >= from).then(|| record.clone());
            match item {
                Item::Entry(entry) => drop(record.apply(entry)),
                Item::Checkpoint(whole) => record.clone_from(whole),
            }
            before.inspect(|before| show(before, &record));
        }
    }

    /// Becomes what it was when it had this length.
    pub fn rewind(&mut self, end: usize) {
        self.items.truncate(end);
        self.first = self.items.iter().rposition(|item| matches!(item, Item::Checkpoint(_))).unwrap_or(0);
        self.pulse /= 2;
    }

    fn read(&self, from: u64) -> Page {
        let first = (from as usize).clamp(self.first, self.items.len());
        Page { first: first as u64, items: self.items[first..].to_vec(), pulse: self.pulse }
    }
}

impl World {
    pub fn call_ledger(&mut self, call: Call) {
        let (from, to) = (self.net.seat(call.seat), self.net.ledger());
        let mut delay = self.about(self.scenario.latency);
        if self.now < self.ledger.flaky_until && self.one_in(2) {
            delay += self.up_to(ms(1_000));
            self.within(ms(1_500), Event::Ledger(Call { stray: true, ..call.clone() }));
        }
        self.at(self.now.max(self.net.cut_until(from, to)) + delay, Event::Ledger(call));
    }

    pub fn serve_ledger(&mut self, call: Call) {
        let orphan = self.seats[call.seat].process != Some(call.control);
        if orphan && !self.scenario.shared_ledger && self.seats[call.seat].process.is_some() {
            // A file takes no more writes from a process whose successor has locked it.
            return;
        }
        if self.now < self.ledger.down_until {
            let wait = self.ledger.down_until - self.now + self.up_to(ms(100));
            return self.after(wait, Event::Ledger(call));
        }
        let answer = match call.request {
            Request::Append(position, after, item) => {
                let at_end = position as usize == self.ledger.end();
                if at_end && after.is_some() && after != self.ledger.items.last().map(Item::mark) {
                    self.count("appends that were meant for another history");
                } else if at_end {
                    self.tally.add("appends that landed late", u64::from(orphan || call.stray));
                    self.land(&item, call.seat);
                }
                let held = self.ledger.items.get(position as usize).filter(|_| position as usize >= self.ledger.first);
                let landed = held == Some(&item);
                self.tally.add("appends that were fenced", u64::from(!landed));
                Input::Appended(landed)
            }
            Request::Read(from) => Input::Page(self.ledger.read(from)),
            Request::Pulse => return self.ledger.pulse += 1,
            Request::Compact(before, _) if before as usize > self.ledger.end() => return,
            Request::Compact(before, Some(kept))
                if self.ledger.items.get(before as usize).map(Item::mark) != Some(kept) =>
            {
                return self.count("compactions that were meant for another history");
            }
            Request::Compact(before, _) => return self.ledger.first = self.ledger.first.max(before as usize),
        };
        if !call.stray {
            let open = self.now.max(self.net.cut_until(self.net.ledger(), self.net.seat(call.seat)));
            let arrival = open + self.about(self.scenario.latency);
            self.at(arrival, Event::Control(call.control, answer));
        }
    }

    fn land(&mut self, item: &Item, seat: usize) {
        trace!(self, Story, "ledger {} from c{seat}: {}", self.ledger.end(), describe(item));
        match item {
            Item::Entry(entry) => match &entry.body {
                Body::Snapshot { manifest, .. } => {
                    self.count("snapshots");
                    self.oracle.manifests.push(manifest.clone());
                }
                Body::Commit { .. } => self.oracle.rewound = false,
                Body::ResultHash(_) => self.count("hashes saved ahead of a commit"),
                Body::Term { cold: true, .. } => self.count("cold starts"),
                Body::Term { cold: false, .. } => self.count("takeovers"),
                _ => {}
            },
            Item::Checkpoint(record) => {
                self.oracle.manifests.extend(record.snapshot.clone());
                if self.accepts_data_loss && record.floor == record.head.index {
                    self.count("runs that gave steps up");
                    // With a step's every trace lost, an earlier attempt that is fully logged may take its place.
                    let applied = |step: Step| self.oracle.log().get(step.0 as usize - 1).map(|it| it.attempt);
                    let other = record.log.iter().find(|it| applied(it.step).is_some_and(|was| was != it.attempt));
                    let kept = other.map_or(record.committed, |commit| Step(commit.step.0 - 1));
                    let judged = self.oracle.gives_up_after(kept, self.may_go_back);
                    self.check(judged);
                }
            }
        }
        let routine = matches!(item, Item::Entry(entry) if matches!(entry.body, Body::Commit { proposal: None, .. }));
        self.tempt_fate(if routine { 20 } else { 4 });
        self.ledger.items.push(item.clone());
    }
}

fn describe(item: &Item) -> String {
    let entry = match item {
        Item::Entry(entry) => entry,
        Item::Checkpoint(record) => {
            let members: Vec<_> = record.membership.workers().map(|worker| crate::worker::name(&worker)).collect();
            let (head, step, epoch) = (record.head.index, record.committed, record.epoch());
            let snapshot = record.snapshot.as_ref().map(|snapshot| snapshot.step.0);
            return format!(
                "checkpoint #{head} after step {step}, snapshot {snapshot:?}, epoch {epoch} of {members:?}"
            );
        }
    };
    let what = match &entry.body {
        Body::Term { cold, .. } => format!("term, cold: {cold}"),
        Body::Propose(_) => "proposal".into(),
        Body::Commit { commit, .. } => format!("commit of step {} by #{}", commit.step, commit.attempt.index),
        Body::Retry { cause, .. } => format!("retry: {cause}"),
        Body::Snapshot { manifest, keep_from } => format!("snapshot of step {}, keep from {keep_from}", manifest.step),
        Body::Finish => "finish".into(),
        Body::ResultHash(saved) => format!("hash of the result of #{}", saved.attempt.index),
    };
    let change = entry.body.proposal().map(|proposal| format!(" ({})", proposal.reason)).unwrap_or_default();
    format!("#{} {what}{change}", entry.parent.index + 1)
}
