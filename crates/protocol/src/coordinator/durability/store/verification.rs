//! Verifying the store: for the last hosts of a job, before they take their disks away, and for a command that vouches for it.
//!
//! Only requests that began after a command count for it. The same goes for a host's goodbye, since its programs may have run
//! for hours after the last step. A request that fails shows nothing, and is repeated. `ending/store_verdict.rs` says how long hosts wait.
//!
//! | the job | what is verified |
//! | --- | --- |
//! | has ended | a listing, the newest commit record, and every byte that the record needs |
//! | has no members, and will go on later | a listing. These hosts have notices, and no time for more |
//! | has members that go on | nothing. The scrub continues, and the members can repair |

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::scrub_reads::{Outcome, Read};
use crate::clock::ms;
use crate::commit::RecordId;
use crate::coordinator::durability::kept;
use crate::coordinator::shared::decisions::LAPSE;
use crate::coordinator::shared::members;
use crate::coordinator::shared::store_health::Fault;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::piece::ObjectName;
use crate::{Step, Time};

/// One connection to a bucket gives about 85 MB/s, so these fill a line of 20 Gbit/s.
const READS_AT_ONCE: usize = 32;
/// No further read begins while so many bytes are under way, since each object is held in the coordinator's memory.
const MOST_BYTES: u64 = 512 << 20;
/// The pause before requests are repeated that have failed.
const RETRY_AFTER: Duration = ms(500);

/// The rows of the table above.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    Everything,
    Listing,
}

impl Depth {
    pub fn of(cx: &Context) -> Option<Self> {
        let job = &cx.job;
        if cx.config.store.is_none() || job.commit.snapshot.is_none() {
            None
        } else if job.has_ended() || job.is_over() {
            Some(Self::Everything)
        } else {
            job.membership.is_empty().then_some(Self::Listing)
        }
    }
}

/// The time of the latest goodbye among the hosts that are here.
fn last_goodbye(cx: &Context) -> Option<Time> {
    cx.fleet.iter().filter_map(|peer| peer.goodbye).max()
}

fn is_listed_since(cx: &Context, since: Time) -> bool {
    cx.store_health.last_listing().is_some_and(|listing| listing.at >= since)
}

/// Whether a departing host waits for another listing.
pub fn awaits_listing(cx: &Context) -> bool {
    Depth::of(cx).is_some() && last_goodbye(cx).is_some_and(|goodbye| !is_listed_since(cx, goodbye))
}

/// How long that may take for the kept steps' sake: the rest of the listing under way, and then a whole one.
pub fn time_to_list_kept_steps(cx: &Context) -> Duration {
    let has_kept_steps = kept::older(&cx.committed).next().is_some();
    let is_going_on =
        cx.store_calls.is_pending(|it| *it == StoreRequest::ListObjects) && !cx.store_calls.is_failing(cx.now);
    if has_kept_steps && awaits_listing(cx) {
        2 * cx.store_health.listing_time(cx.now, is_going_on)
    } else {
        Duration::ZERO
    }
}

/// A command that waits for every needed object to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Keep(Step),
    /// With the decision's id.
    DryRun(u64),
}

/// A dry run of `instep store`, unless members have the state. Those would save it anew if the store lacked it.
pub fn dry_run_that_reads(cx: &Context) -> Option<Asker> {
    let dry_run = cx.decisions.current().filter(|it| it.is_dry_run && it.may_give_up_store())?;
    (cx.job.commit.store.is_some() && !members::has_state(cx)).then_some(Asker::DryRun(dry_run.id))
}

/// When such a command first asked, and when it last did.
#[derive(Clone, Copy, Debug)]
struct Asked {
    first: Time,
    last: Time,
}

/// A read of the newest commit record.
#[derive(Clone, Copy, Debug)]
struct RecordRead {
    call: u64,
    id: RecordId,
    began: Time,
}

/// What is known of one needed object.
#[derive(Clone, Copy, Debug, Default)]
struct Checked {
    bytes: u64,
    /// When its last sound read began.
    sound_at: Option<Time>,
    has_failed: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Verification {
    askers: BTreeMap<Asker, Asked>,
    /// The objects that are needed by the committed record with this id. It is `None` while nobody waits for them.
    record: Option<RecordId>,
    objects: BTreeMap<ObjectName, Checked>,
    /// Those that are yet to be read in this pass.
    queued: VecDeque<ObjectName>,
    reading: Vec<Read>,
    reading_record: Option<RecordRead>,
    /// When the last read began that has found the newest record.
    record_sound_at: Option<Time>,
    next_pass: Time,
    last_sound_read: Time,
}

impl Verification {
    /// Whether requests that began at `since` or later have shown the store to be whole.
    pub fn has_passed(&self, cx: &Context, depth: Depth, since: Time) -> bool {
        let is_deep_enough = depth == Depth::Listing || self.is_read_since(cx, since);
        cx.store_health.is_sound() && is_listed_since(cx, since) && is_deep_enough
    }

    fn is_read_since(&self, cx: &Context, since: Time) -> bool {
        self.record == Some(cx.committed.id)
            && self.record_sound_at >= Some(since)
            && self.objects.values().all(|object| object.sound_at >= Some(since))
    }

    /// Has everything read for this command, for as long as it keeps asking.
    pub fn ask(&mut self, now: Time, asker: Asker) {
        self.askers.entry(asker).or_insert(Asked { first: now, last: now }).last = now;
    }

    /// What has been read for this command so far does not count for the next one like it.
    pub fn forget(&mut self, asker: Asker) {
        self.askers.remove(&asker);
    }

    pub fn is_asked_by(&self, asker: Asker) -> bool {
        self.askers.contains_key(&asker)
    }

    /// Whether every needed object has been read since this command first asked.
    pub fn is_read_for(&self, cx: &Context, asker: Asker) -> bool {
        !cx.store_health.has_faults() && self.askers.get(&asker).is_some_and(|it| self.is_read_since(cx, it.first))
    }

    /// When an object was last found sound.
    pub fn last_progress(&self) -> Time {
        self.last_sound_read
    }

    /// The size of the objects that are being read for the first time, or whose last read succeeded.
    pub fn bytes_under_way(&self) -> u64 {
        self.objects_being_read().filter(|object| !object.has_failed).map(|object| object.bytes).sum()
    }

    fn objects_being_read(&self) -> impl Iterator<Item = &Checked> {
        self.reading.iter().filter_map(|read| self.objects.get(&read.object))
    }

    /// What departing hosts wait for, once they have for a moment.
    pub fn holdup(&self, cx: &Context) -> Option<String> {
        let since = cx.fleet.iter().filter_map(|peer| peer.goodbye).min().filter(|at| cx.since(*at) >= RETRY_AFTER)?;
        if self.has_passed(cx, Depth::of(cx).filter(|depth| *depth == Depth::Everything)?, since) {
            return None;
        }
        let trouble = cx.own_store_trouble().map(|trouble| format!("; {trouble}")).unwrap_or_default();
        if cx.store_health.has_faults() {
            return Some(format!("the hosts, to put back what the store has lost before they exit{trouble}"));
        }
        let read = self.objects.values().filter(|object| object.sound_at >= Some(since)).count();
        Some(format!(
            "the store, to give back what is committed before the hosts exit: {read} of {} objects are read{trouble}",
            self.objects.len()
        ))
    }

    pub fn handle_tick(&mut self, cx: &mut Context, url: &str) {
        self.askers.retain(|_, asked| cx.since(asked.last) <= LAPSE);
        let goodbye = last_goodbye(cx).filter(|_| Depth::of(cx) == Some(Depth::Everything));
        let Some(since) = self.askers.values().map(|asked| asked.first).chain(goodbye).max() else {
            (self.record, self.objects, self.queued) = Default::default();
            return;
        };
        self.follow_committed(cx);
        if cx.now >= self.next_pass {
            self.begin_pass(cx, url, since);
        }
        self.read_queued(cx, url);
    }

    fn follow_committed(&mut self, cx: &Context) {
        if self.record.replace(cx.committed.id) != Some(cx.committed.id) {
            let known = std::mem::take(&mut self.objects);
            for piece in cx.committed.needed() {
                let earlier = known.get(&piece.object).copied().unwrap_or_default();
                self.objects.insert(piece.object, Checked { bytes: piece.offset.saturating_add(piece.len), ..earlier });
            }
        }
        // What the hosts put back is read like any other object.
        for (_, object) in self.objects.iter_mut().filter(|(name, _)| cx.store_health.fault_of(**name).is_some()) {
            object.sound_at = None;
        }
    }

    fn begin_pass(&mut self, cx: &mut Context, url: &str, since: Time) {
        // The record also shows that the store works, which tells an unreadable object from an outage.
        if self.reading_record.is_none() && (self.record_sound_at < Some(since) || cx.store_health.suspect().is_some())
        {
            let id = cx.committed.id;
            cx.call_store_once(url, StoreRequest::GetRecord(id.sequence));
            self.reading_record = Some(RecordRead { call: cx.store_calls.last_id(), id, began: cx.now });
            if self.record_sound_at >= Some(since) {
                self.next_pass = cx.now + RETRY_AFTER;
            }
        }
        if !self.queued.is_empty() {
            return;
        }
        let is_due = |(name, object): &(&ObjectName, &Checked)| {
            object.sound_at < Some(since)
                && cx.store_health.fault_of(**name) != Some(Fault::Damaged)
                && self.reading.iter().all(|read| read.object != **name)
        };
        // With the oldest first, no host waits for much more than one pass, however many say goodbye after it.
        let mut due = Vec::from_iter(self.objects.iter().filter(is_due));
        due.sort_by_key(|(_, object)| object.sound_at);
        self.queued = due.into_iter().map(|(name, _)| *name).collect();
    }

    fn read_queued(&mut self, cx: &mut Context, url: &str) {
        while self.reading.len() < READS_AT_ONCE
            && self.objects_being_read().map(|object| object.bytes).sum::<u64>() < MOST_BYTES
            && let Some(object) = self.queued.pop_front()
        {
            self.reading.push(Read::begin(cx, url, object));
        }
    }

    pub fn has_asked(&self, call: u64) -> bool {
        self.reading_record.is_some_and(|read| read.call == call) || self.reading.iter().any(|read| read.call == call)
    }

    /// Returns whether the store has not given the newest commit record back, so that another must be written.
    pub fn handle_answer(&mut self, cx: &mut Context, url: &str, call: u64, answer: StoreAnswer) -> bool {
        if let Some(read) = self.reading_record.take_if(|read| read.call == call) {
            let is_sound = matches!(answer, StoreAnswer::Record(record) if record.id == read.id);
            if is_sound {
                self.record_sound_at = Some(read.began);
                cx.store_health.handle_other_read();
            } else {
                self.next_pass = cx.now + RETRY_AFTER;
            }
            return !is_sound;
        }
        let Some(index) = self.reading.iter().position(|read| read.call == call) else { return false };
        let read = self.reading.swap_remove(index);
        let is_sound = matches!(read.end(cx, answer), Outcome::Sound { .. });
        if let Some(object) = self.objects.get_mut(&read.object) {
            object.sound_at = is_sound.then_some(read.began);
            object.has_failed = !is_sound;
        }
        if is_sound {
            self.last_sound_read = cx.now;
        } else {
            self.next_pass = cx.now + RETRY_AFTER;
        }
        self.read_queued(cx, url);
        false
    }
}
