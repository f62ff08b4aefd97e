//! Durability: how agreed steps become committed.
//!
//! Hosts write a step's results in a segment, a commit record names the segment, and the job's authority takes the
//! record. Only then is anybody told.

mod records;
mod scrub;
mod segments;
mod store_checks;
mod store_move;

use std::time::Duration;

use self::records::RecordWriter;
pub use self::records::epoch_limit;
use self::scrub::Scrub;
pub use self::scrub::StoreHealth;
pub use self::segments::SegmentWriter;
use self::store_move::StoreMove;
use super::explain::{some_of, store_trouble};
use super::recovery::Start;
use super::snapshots::Snapshots;
use super::store_calls::Answered;
use super::{Context, Restart, StoreAnswer, StoreRequest};
use crate::clock::ms;
use crate::commit::{CommitUpdate, ResultHash, StoreChange, Witnesses};
use crate::message::{Answer, Sink, ToLeader};
use crate::record::Body;
use crate::{HostId, Time};

/// How often things are looked at that no message announces.
const CHORES_EVERY: Duration = ms(50);
/// How long an agreed step may have no holder before it is given up, if other hosts could go on.
const STRANDED: Duration = ms(1_000);

#[derive(Clone, Debug)]
pub struct Durability {
    pub segments: SegmentWriter,
    records: RecordWriter,
    scrub: Scrub,
    store_move: Option<StoreMove>,
    /// The operator's decision that this term's fence carries out, and its report.
    outcome: Option<(u64, String)>,
    /// The newest that the members have reported.
    result_hash: Option<ResultHash>,
    stranded_since: Option<Time>,
    last_chores: Time,
    /// Something may have changed that makes a record due.
    is_stale: bool,
}

impl Durability {
    pub fn new(cx: &Context, start: &Start) -> Self {
        let mut segments = SegmentWriter::default();
        for (step, holders) in cx.record.pending.iter().zip(&start.holders) {
            segments.push(step, holders.iter().copied());
        }
        Self {
            segments,
            records: RecordWriter::new(cx),
            scrub: Scrub::new(cx, start.adopted),
            store_move: None,
            outcome: start.outcome.clone(),
            result_hash: None,
            stranded_since: None,
            last_chores: Time::ZERO,
            is_stale: true,
        }
    }

    pub fn save_result_hash(&mut self, hash: ResultHash) {
        self.result_hash = Some(hash);
    }

    pub fn is_moving(&self) -> bool {
        self.store_move.is_some()
    }

    pub fn pauses_steps(&self) -> bool {
        self.store_move.as_ref().is_some_and(StoreMove::pauses_steps)
    }

    /// Whether every agreed step is committed.
    pub fn is_drained(&self, cx: &Context) -> bool {
        cx.record.pending.is_empty() && self.records.is_idle()
    }

    /// Whether nothing suggests that this leader has been replaced.
    pub fn is_sure(&self) -> bool {
        self.records.is_sure()
    }

    pub fn lacks_witnesses(&self) -> bool {
        self.records.missing.is_some()
    }

    /// The set of which one host must come back before anything is committed.
    pub fn missing_witnesses(&self) -> Option<&Witnesses> {
        self.records.missing.as_ref()
    }

    pub fn concludes(&self, decision: u64) -> bool {
        self.outcome.as_ref().is_some_and(|(id, _)| *id == decision)
    }

    pub fn handle_out_of_touch(&mut self, cx: &Context, gap: Duration) {
        self.records.handle_out_of_touch(cx, gap);
    }

    pub fn handle_message(&mut self, cx: &mut Context, host: HostId, message: ToLeader) {
        match message {
            ToLeader::PartSaved { segment, part, sink, error } if sink == cx.sink() => {
                self.segments.handle_saved(cx, host, segment, part, error);
                self.segments.advance(cx);
            }
            ToLeader::Witnessed(id) => {
                let before = cx.committed.snapshot.as_ref().map(|snapshot| snapshot.id);
                if self.records.handle_witnessed(cx, host, id) {
                    self.handle_committed(cx, before);
                }
            }
            ToLeader::StoreChecked { probe, error } => store_checks::handle_checked(cx, host, probe, error),
            _ => {}
        }
    }

    pub fn handle_store(&mut self, cx: &mut Context, answered: Answered) {
        match (&answered.request, &answered.answer, &mut self.store_move) {
            (StoreRequest::ReadObject(probe), StoreAnswer::Pieces(found), _)
                if store_checks::handle_read(cx, *probe, found) => {}
            (.., Some(store_move)) if Some(&answered.url) != cx.config.store.as_ref() => {
                store_move.handle_store(cx, answered);
            }
            _ if Some(&answered.url) != cx.config.store.as_ref() => {}
            (StoreRequest::CreateRecord { record, .. }, answer, _) if record.id != self.scrub.fence().id => {
                self.records.handle_store(cx, answer);
            }
            _ => self.scrub.handle_store(cx, answered),
        }
    }

    /// The ledger has a new commit record, and the hosts have been sent it.
    pub fn handle_recorded(&mut self, cx: &mut Context) {
        self.segments.handle_recorded(cx.record.commit.step);
        let before = cx.committed.snapshot.as_ref().map(|snapshot| snapshot.id);
        if self.records.handle_recorded(cx) {
            self.handle_committed(cx, before);
        }
    }

    fn handle_committed(&mut self, cx: &mut Context, snapshot_before: Option<u64>) {
        self.is_stale = true;
        let snapshot = cx.committed.snapshot.as_ref();
        if snapshot.is_some_and(|it| Some(it.id) != snapshot_before && it.owner.term == cx.record.term) {
            self.scrub.handle_snapshot(cx);
        }
        if let Some((id, report)) = self.outcome.take() {
            cx.note(format!("an operator's decision is carried out: {}", report.replace('\n', " ")));
            cx.decisions.conclude(id, Answer::Done(report));
        }
        if cx.committed.is_closing
            && let Some(store_move) = &self.store_move
        {
            cx.config.store.clone_from(&store_move.url);
            cx.restart = Some(Restart { why: "the job has changed its store".into(), is_trusted: true });
        }
    }

    pub fn handle_tick(&mut self, cx: &mut Context, snapshots: &mut Snapshots) {
        self.segments.advance(cx);
        if cx.since(self.last_chores) < CHORES_EVERY {
            return;
        }
        (self.last_chores, self.is_stale) = (cx.now, true);
        let is_drained = self.is_drained(cx) && self.segments.first_unsaved().is_none();
        let store_move = self.store_move.take().or_else(|| StoreMove::begin(cx));
        self.store_move = store_move.and_then(|it| it.advance(cx, snapshots, is_drained));
        store_checks::start_due(cx, (!cx.is_moving).then(|| self.scrub.fence().id));
        self.scrub.handle_tick(cx);
        self.give_up_if_stranded(cx);
    }

    /// Only a new term gives steps up, since its fence records that for ever.
    fn give_up_if_stranded(&mut self, cx: &mut Context) {
        let is_there = |host: &HostId| cx.fleet.is_heard(cx.now, *host) || cx.record.membership.crew(*host).is_some();
        let stranded = self.segments.first_unsaved().filter(|(_, holders)| !holders.iter().any(is_there));
        let has_others = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.alive.is_empty());
        self.stranded_since = stranded.map(|_| self.stranded_since.unwrap_or(cx.now));
        if let Some(((step, _), since)) = stranded.zip(self.stranded_since)
            && has_others
            && cx.since(since) >= STRANDED
        {
            let why = format!("step {step} is not saved, and every host that had it is gone");
            cx.restart = Some(Restart { why, is_trusted: true });
        }
    }

    /// The entry of the next commit record, if one is due.
    pub fn decide(&mut self, cx: &mut Context, snapshots: &Snapshots) -> Option<Body> {
        let may_have_data = self.records.may_have_data(cx);
        let segments = if may_have_data { self.segments.ready(cx) } else { Vec::new() };
        let step = segments.last().map_or(cx.record.commit.step, |segment| segment.last);
        // The hash of a step's result goes in the record that commits the step, or in a later one.
        let is_new = |hash: &ResultHash| Some(*hash) != cx.record.commit.result_hash && step == cx.record.agreed;
        let result_hash = self.result_hash.filter(is_new).filter(|hash| hash.attempt == cx.record.last_agreed);
        let has_news = !segments.is_empty() || result_hash.is_some() || (may_have_data && snapshots.is_ready(step));
        // Choosing witnesses costs a look at every host, so it isn't tried on every message.
        let is_stale = std::mem::take(&mut self.is_stale);
        let is_worth_trying = is_stale || (has_news && self.records.is_idle() && !self.lacks_witnesses());
        if is_worth_trying && self.records.may_begin(cx) {
            let snapshot = snapshots.ready(cx, step).filter(|_| may_have_data);
            let is_closed = cx.record.commit.is_closing;
            let change = self.store_move.as_ref().filter(|_| !is_closed).map(|it| it.change(cx, snapshot.is_some()));
            let update = CommitUpdate {
                segments,
                snapshot,
                result_hash,
                store: change.unwrap_or_default(),
                ..CommitUpdate::default()
            };
            let is_closing = update.store != StoreChange::Unchanged;
            let is_due = has_news || is_closing || self.records.is_due(cx);
            if is_due && self.records.begin(cx, update) && is_closing {
                self.store_move.iter_mut().for_each(StoreMove::handle_closing);
            }
        }
        self.records.take_entry().map(Body::Commit)
    }

    /// What saving is waiting for, if anything.
    pub fn holdup(&self, cx: &Context) -> Option<String> {
        let named = |hosts: &mut dyn Iterator<Item = HostId>| {
            some_of(hosts.map(|host| cx.fleet.name(host)).collect::<Vec<_>>().iter().map(String::as_str))
        };
        let reason = if let Some(trouble) = cx.store_calls.trouble(cx.now) {
            store_trouble(&trouble)
        } else if let Some(set) = &self.records.missing {
            format!(
                "one of the last {} hosts that committed a step, with a disk that works. If they are gone for good, run \
                 `instep recover`",
                set.len()
            )
        } else if let Some(store_move) = self.store_move.as_ref().filter(|it| it.pauses_steps()) {
            cx.store_access_trouble().unwrap_or_else(|| store_move.describe().into())
        } else if let Some((step, _)) = self.segments.first_unsaved() {
            let error = self.segments.last_error.as_ref().map(|error| format!(" ({error})")).unwrap_or_default();
            match (named(&mut self.segments.awaited().into_iter()), cx.sink()) {
                (Some(hosts), Sink::Store) => format!("the store, from {hosts}{error}"),
                (Some(hosts), Sink::Disk) => format!("the disk of {hosts}{error}"),
                (None, Sink::Store) if let Some(trouble) = cx.store_access_trouble() => trouble,
                (None, Sink::Store) => format!("a host that has step {step} and can write to the store{error}"),
                (None, Sink::Disk) => format!("a host that has step {step} and a disk that works{error}"),
            }
        } else {
            let awaited = self.records.blamed(cx)?;
            let hosts = named(&mut cx.fleet.ids().filter(|host| awaited.contains(&host.disk)));
            format!("the disk of {}, to sync the commit record", hosts.as_deref().unwrap_or("a host"))
        };
        Some(reason)
    }
}
