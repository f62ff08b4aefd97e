//! Chosen steps in the Trace Event format, which Perfetto and `chrome://tracing` open.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use instep_protocol::message::{Answer, Command};
use instep_protocol::trace::{Timeline, Trace};
use instep_protocol::{HostId, Step, Time};
use serde_json::{Value, json};

use crate::Error;

/// Short enough that the leader forgets no step between two questions, up to 5,000 steps a second.
const ASK_EVERY: Duration = Duration::from_millis(50);

/// Collects those of the steps that the leader still knows, and waits for those that are yet to be committed.
pub async fn collect(
    steps: RangeInclusive<Step>,
    ask: impl AsyncFn(Command) -> Result<Answer, Error>,
) -> Result<Timeline, Error> {
    let (mut next, mut whole) = (*steps.start(), Timeline::default());
    while next <= *steps.end() {
        // Asked first: once it says that no step is to come, an empty page is the end.
        let Answer::Status(status) = ask(Command::Status).await? else { break };
        let page = match ask(Command::Timeline(next)).await? {
            Answer::Timeline(page) => page,
            Answer::Refused(why) => return Err(Error::NoLeader(why)),
            _ => return Err(Error::NoLeader("this coordinator is a standby".into())),
        };
        match page.steps.last() {
            Some(last) => next = last.step.next(),
            None if status.finished || status.stopped || status.committed >= *steps.end() => break,
            None => tokio::time::sleep(ASK_EVERY).await,
        }
        whole.steps.extend(page.steps.into_iter().filter(|trace| steps.contains(&trace.step)));
        whole.names.extend(page.names);
    }
    Ok(whole)
}

/// The last `count` steps, when `committed` is the newest.
pub fn newest(committed: Step, count: u64) -> RangeInclusive<Step> {
    Step(committed.0.saturating_sub(count) + 1)..=committed
}

/// A row of the picture: the format's process and thread.
type Track = (u32, usize);

const STEPS: Track = (1, 1);
const ROUNDS: Track = (1, 2);
const HOSTS: u32 = 2;

pub fn render(timeline: &Timeline) -> String {
    let mut picture = Picture::default();
    picture.label("process_name", STEPS, "coordinator");
    picture.label("thread_name", STEPS, "steps");
    picture.label("thread_name", ROUNDS, "rounds");
    picture.label("process_name", (HOSTS, 0), "hosts");
    let mut hosts: Vec<_> = timeline.names.iter().collect();
    hosts.sort_by_key(|(_, name)| (name.len(), *name));
    for ((host, name), row) in hosts.into_iter().zip(10..) {
        picture.label("thread_name", (HOSTS, row), name);
        picture.hosts.insert(*host, ((HOSTS, row), name));
    }
    timeline.steps.iter().for_each(|trace| picture.draw(trace));
    json!({ "displayTimeUnit": "ms", "traceEvents": picture.events }).to_string()
}

#[derive(Default)]
struct Picture<'a> {
    hosts: BTreeMap<HostId, (Track, &'a str)>,
    events: Vec<Value>,
    /// Where the last step ended, and what is added to its leader's clock.
    end: Time,
    shift: Duration,
}

impl Picture<'_> {
    fn label(&mut self, what: &str, (pid, tid): Track, name: &str) {
        self.events.push(json!({ "ph": "M", "name": what, "pid": pid, "tid": tid, "args": { "name": name } }));
    }

    /// Whole microseconds, so that slices which meet don't overlap by a rounding error.
    fn slice(&mut self, (pid, tid): Track, name: &str, from: Time, to: Time, args: Value) {
        let [from, to] = [from, to].map(|time| (time + self.shift).as_micros() as u64);
        let dur = to.saturating_sub(from);
        self.events
            .push(json!({ "ph": "X", "name": name, "pid": pid, "tid": tid, "ts": from, "dur": dur, "args": args }));
    }

    fn draw(&mut self, trace: &Trace) {
        let (Some(&(_, first)), Some(&(straggler, last)), Some(&(_, voted))) =
            (trace.closed.first(), trace.closed.last(), trace.voted.last())
        else {
            return;
        };
        // A new leader has a clock of its own, which may be behind.
        self.shift = self.shift.max(self.end.saturating_sub(trace.began));
        self.end = trace.committed + self.shift;
        let blame = json!({ "straggler": self.hosts.get(&straggler).map(|(_, name)| name) });
        let none = || json!({});

        let about = json!({ "step": trace.step, "epoch": trace.epoch, "hosts": trace.closed.len() });
        self.slice(STEPS, &format!("step {}", trace.step), trace.began, trace.committed, about);
        if trace.opened > trace.began {
            self.slice(STEPS, "void attempts, or too few members", trace.began, trace.opened, none());
        }
        self.slice(STEPS, "compute", trace.opened, first, none());
        self.slice(STEPS, "waiting for a straggler", first, last, blame.clone());
        self.slice(STEPS, "negotiation", last, trace.sealed, none());
        self.slice(STEPS, "exchange and save", trace.sealed, voted, none());
        self.slice(STEPS, "ledger", voted, trace.committed, none());
        for (index, round) in trace.rounds.iter().enumerate() {
            let about = json!({ "round": index, "tensors": round.tensors, "bytes": round.bytes });
            self.slice(ROUNDS, "negotiation", round.ready, round.announced, about);
        }

        for &(host, closed) in &trace.closed {
            let Some(&(track, _)) = self.hosts.get(&host) else { continue };
            self.slice(track, "compute", trace.opened, closed, json!({ "step": trace.step }));
            if host != straggler {
                self.slice(track, "waiting for a straggler", closed, last, blame.clone());
            }
            // Perfetto gives an empty slice a line of its own, which would double every host's row.
            if trace.sealed > last {
                self.slice(track, "negotiation", last, trace.sealed, none());
            }
        }
        for &(host, voted) in &trace.voted {
            let Some(&(track, _)) = self.hosts.get(&host) else { continue };
            self.slice(track, "exchange and save", trace.sealed, voted, none());
            self.slice(track, "waiting for the commit", voted, trace.committed, none());
        }
    }
}
