//! The coordinator's requests to a store. Each is repeated until it has a definite answer, or the role changes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::action::{Action, StoreAnswer, StoreRequest};
use crate::Time;
use crate::clock::ms;
use crate::commit::store_name;
use crate::transfer::{Failure, FailureKind, Latency, STALL, backoff};

const RETRY_AFTER: Duration = ms(100);
/// A request that has had no answer for this long is worth telling an operator about.
const SLOW: Duration = ms(1_000);
/// How long a lookup of new objects is repeated after errors.
const LOOKUP_RETRIES: Duration = ms(5_000);
/// It is given up after [`SLOW`] already if the store has answered other requests in between so many of its errors.
const LONE_ERRORS: u32 = 2;
/// A listing that is going to fail at its first page has done so by then.
const FIRST_PAGE: Duration = ms(2_000);
/// A store that asks to slow down is working, so it gets this long before an operator may give it up.
const LONGEST_SLOW_DOWN: Duration = ms(60_000);

/// How long a request may fail in this way before an operator may give its store up.
fn longest_failure(kind: FailureKind) -> Duration {
    match kind {
        FailureKind::NoStore => SLOW,
        FailureKind::Stalled
        | FailureKind::Outage
        | FailureKind::Other
        | FailureKind::OtherVersion
        | FailureKind::Full => STALL,
        FailureKind::SlowDown => LONGEST_SLOW_DOWN,
    }
}

#[derive(Clone, Debug)]
struct Call {
    url: String,
    request: StoreRequest,
    since: Time,
    /// When its last try was sent.
    tried: Time,
    /// When it was sent, or its store has since given bytes or an answer that shows it to be working.
    heard: Time,
    /// Its last error, and when it is sent again. `None` there means that it has been.
    failure: Option<(Failure, Option<Time>)>,
    on_failure: OnFailure,
    /// How often it has been answered with SlowDown.
    slow_downs: u32,
    /// When it last failed, and how often it has failed although the store had answered another request since then.
    failed: Option<Time>,
    lone_errors: u32,
    /// The first and the last of its latest errors. A try that went on for long before it failed begins them anew.
    errors: Option<RangeInclusive<Time>>,
}

impl Call {
    /// A SlowDown is a failure only once it has lasted for as long as a stall.
    fn is_failing(&self, now: Time) -> bool {
        self.failure.as_ref().is_some_and(|(failure, _)| {
            now.saturating_sub(self.since) > if failure.kind == FailureKind::SlowDown { STALL } else { SLOW }
        })
    }

    /// Whether it has failed or been silent for so long that the store may be gone for good.
    fn is_hopeless(&self, now: Time) -> bool {
        match &self.failure {
            None => now.saturating_sub(self.heard) > STALL,
            Some((failure, _)) => now.saturating_sub(self.since) > longest_failure(failure.kind),
        }
    }

    /// The same for a copy. Its age says nothing, since it may have moved bytes for minutes before one error, or after it.
    fn is_hopeless_copy(&self, now: Time) -> bool {
        let keeps_failing = self.failure.as_ref().zip(self.errors.as_ref()).is_some_and(|((failure, _), errors)| {
            *errors.end() > *errors.start() + longest_failure(failure.kind) && now <= *errors.end() + STALL
        });
        keeps_failing || now.saturating_sub(self.heard) > STALL
    }

    /// A listing of many kept steps takes long. While the store answers, that time is neither a delay nor part of a failure.
    fn note_long_listing(&mut self, now: Time) {
        let is_under_way = self.failure.as_ref().is_none_or(|(_, due)| due.is_none());
        let is_going_on = is_under_way && now >= self.tried + FIRST_PAGE && now <= self.heard + SLOW;
        if self.request == StoreRequest::ListObjects && is_going_on {
            (self.since, self.failure) = (now, None);
        }
    }

    fn note_error(&mut self, now: Time, kind: FailureKind) {
        let earlier = self.errors.take().filter(|errors| kind == FailureKind::Stalled || now <= *errors.end() + STALL);
        self.errors = Some(earlier.map_or(now, |errors| *errors.start())..=now);
    }

    fn failure_kind(&self) -> Option<FailureKind> {
        self.failure.as_ref().map(|(failure, _)| failure.kind)
    }

    /// A large object may rightly take long to read.
    fn is_small(&self) -> bool {
        !matches!(
            self.request,
            StoreRequest::ReadObject(_) | StoreRequest::CopyObject { .. } | StoreRequest::FillReserve(_)
        )
    }

    fn describe(&self, otherwise: &str) -> String {
        let why = self.failure.as_ref().map_or(otherwise, |(failure, _)| &failure.message);
        format!("the store {}: {why}", store_name(&self.url))
    }
}

/// A request that is failing or slow, as an operator is told of it.
pub struct Delay {
    pub description: String,
    /// The kind of its last failure, if it has had one.
    pub failure: Option<FailureKind>,
}

impl Call {
    /// A lookup that keeps failing may be about one bad object. It is reported, so that another can take its place.
    fn is_worth_repeating(&self, now: Time) -> bool {
        let is_lookup = matches!(self.request, StoreRequest::FindObjects(_));
        let limit = if self.lone_errors >= LONE_ERRORS { SLOW } else { LOOKUP_RETRIES };
        self.on_failure == OnFailure::Retry && !(is_lookup && now.saturating_sub(self.since) >= limit)
    }
}

/// What becomes of a request that fails. One that is answered with SlowDown is always sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnFailure {
    Retry,
    /// The caller is given the failure as its answer.
    Report,
}

/// A request that has been answered.
pub struct Answered {
    /// The number that [`StoreCalls::last_id`] gave for it.
    pub id: u64,
    pub url: String,
    pub request: StoreRequest,
    pub answer: StoreAnswer,
}

#[derive(Clone, Debug)]
pub struct StoreCalls {
    /// Oldest first.
    calls: BTreeMap<u64, Call>,
    next_id: u64,
    /// How long answers take.
    usual: Latency,
}

impl Default for StoreCalls {
    fn default() -> Self {
        let usual = Latency::new(SLOW, Duration::ZERO, STALL);
        Self { calls: BTreeMap::new(), next_id: 0, usual }
    }
}

impl StoreCalls {
    pub fn start(&mut self, now: Time, url: &str, request: StoreRequest, on_failure: OnFailure) -> Action {
        self.next_id += 1;
        self.calls.insert(
            self.next_id,
            Call {
                url: url.into(),
                request: request.clone(),
                since: now,
                tried: now,
                heard: now,
                failure: None,
                on_failure,
                slow_downs: 0,
                failed: None,
                lone_errors: 0,
                errors: None,
            },
        );
        Action::Store { id: self.next_id, url: url.into(), request }
    }

    /// The number of the request that was started last. It tells its answer from that to an earlier one of its kind.
    pub fn last_id(&self) -> u64 {
        self.next_id
    }

    pub fn handle(&mut self, now: Time, id: u64, answer: StoreAnswer) -> Option<Answered> {
        let url = self.calls.get(&id)?.url.clone();
        let failure = if let StoreAnswer::Failed(failure) = &answer { Some(failure.kind) } else { None };
        if matches!(failure, None | Some(FailureKind::SlowDown)) {
            self.handle_heard(now, &url);
        }
        let call = self.calls.get_mut(&id)?;
        if let Some(kind) = failure {
            call.note_error(now, kind);
        }
        call.slow_downs += u32::from(failure == Some(FailureKind::SlowDown));
        if failure.is_some_and(|kind| kind != FailureKind::SlowDown) {
            call.lone_errors += u32::from(call.failed.replace(now).is_some_and(|last| call.heard > last));
        }
        if failure.is_none() && call.failure.is_none() && call.is_small() {
            self.usual.record(now.saturating_sub(call.since));
        }
        // A deletion is tried once. Nothing depends on it, and the next listing finds what is left.
        if let StoreAnswer::Failed(error) = &answer
            && !matches!(call.request, StoreRequest::Delete { .. })
            && (call.is_worth_repeating(now) || error.kind == FailureKind::SlowDown)
        {
            let is_slow_down = error.kind == FailureKind::SlowDown;
            let pause = if is_slow_down { backoff(call.slow_downs, now.subsec_micros().into()) } else { RETRY_AFTER };
            call.failure = Some((error.clone(), Some(now + pause)));
            return None;
        }
        let Call { url, request, .. } = self.calls.remove(&id)?;
        Some(Answered { id, url, request, answer })
    }

    /// The store has answered some request, or has moved bytes of one.
    pub fn handle_heard(&mut self, now: Time, url: &str) {
        self.calls.values_mut().filter(|call| call.url == url).for_each(|call| call.heard = now);
    }

    pub fn retry(&mut self, now: Time, out: &mut VecDeque<Action>) {
        for (&id, call) in &mut self.calls {
            if let Some((_, due)) = &mut call.failure
                && due.take_if(|due| *due <= now).is_some()
            {
                call.tried = now;
                out.push_back(Action::Store { id, url: call.url.clone(), request: call.request.clone() });
            }
            call.note_long_listing(now);
        }
    }

    /// Forgets every request. One that is under way may still take effect, which the protocol allows for.
    pub fn abandon(&mut self) {
        self.calls.clear();
    }

    /// Forgets the requests to one store.
    pub fn abandon_store(&mut self, url: &str) {
        self.calls.retain(|_, call| call.url != url);
    }

    /// The store and the request of a call that is pending.
    pub fn get(&self, id: u64) -> Option<(&str, &StoreRequest)> {
        self.calls.get(&id).map(|call| (&*call.url, &call.request))
    }

    pub fn is_pending(&self, test: impl Fn(&StoreRequest) -> bool) -> bool {
        self.calls.values().any(|call| test(&call.request))
    }

    /// Whether a request has been answered with errors for a while.
    pub fn is_failing(&self, now: Time) -> bool {
        self.calls.values().any(|call| call.is_failing(now))
    }

    /// What is wrong with the store, if a request has been failing for a while, or it has been silent for unusually
    /// long. A store that is only slow is not in trouble, so it is no reason to hand over.
    pub fn trouble(&self, now: Time) -> Option<String> {
        self.trouble_with(now, |_| true)
    }

    /// The same, for the stores whose URLs are picked.
    pub fn trouble_with(&self, now: Time, is_picked: impl Fn(&str) -> bool) -> Option<String> {
        let calls = || self.calls.values().filter(|call| is_picked(&call.url));
        let is_unanswered =
            |call: &&Call| call.slow_downs == 0 && now.saturating_sub(call.heard) > self.usual.patience();
        let failing = calls().find(|call| call.is_failing(now));
        Some(failing.or_else(|| calls().find(is_unanswered))?.describe("it doesn't answer"))
    }

    /// What is wrong with the listing of the objects, if it keeps failing or the store is silent.
    pub fn listing_trouble(&self, now: Time) -> Option<String> {
        let mut listings = self.calls.values().filter(|call| call.request == StoreRequest::ListObjects);
        Some(listings.find(|call| call.is_failing(now) || call.is_hopeless(now))?.describe("it doesn't answer"))
    }

    /// Whether an operator who accepts a loss may give this store up. That can cost every committed step, so a short
    /// outage is not enough. Nor is any failure while objects are still being copied out of it, which may fill the line.
    pub fn is_lost(&self, now: Time, url: &str) -> bool {
        let is_copy = |call: &&Call| matches!(&call.request, StoreRequest::CopyObject { from, .. } if from == url);
        self.calls.values().any(|call| call.url == url && call.is_hopeless(now))
            && !self.has_read_begun_to_fail(now, url)
            && self.calls.values().filter(is_copy).all(|copy| copy.is_hopeless_copy(now))
    }

    /// Whether a read has failed, but not for long. Writes to a full store may have failed for much longer, which says
    /// nothing about it.
    pub fn has_read_begun_to_fail(&self, now: Time, url: &str) -> bool {
        self.calls.values().filter(|call| call.url == url).any(|call| {
            matches!(call.request, StoreRequest::ListObjects | StoreRequest::ListRecords | StoreRequest::GetRecord(_))
                && call.failure.is_some()
                && !call.is_hopeless(now)
        })
    }

    /// Whether the store is there and answers reads and listings, as one that is full or read-only does.
    pub fn do_only_writes_fail(&self, now: Time) -> bool {
        // A read that is slow shows nothing, unless the store has fallen silent.
        let is_unanswered = |call: &Call| matches!(call.failure_kind(), None | Some(FailureKind::Stalled));
        let is_silent = self.calls.values().any(|call| is_unanswered(call) && call.is_hopeless(now));
        self.calls.values().all(|call| match &call.request {
            _ if call.failure_kind() == Some(FailureKind::NoStore) => false,
            StoreRequest::ListObjects | StoreRequest::ListRecords | StoreRequest::GetRecord(_) => {
                now.saturating_sub(call.since) <= SLOW || !(is_silent || call.is_failing(now))
            }
            _ => true,
        })
    }

    /// The request that has been failing for longest, or else the one that has waited longest, if that is a while.
    pub fn delay(&self, now: Time, is_picked: impl Fn(&str) -> bool) -> Option<Delay> {
        let late = || self.calls.values().filter(|call| is_picked(&call.url) && now.saturating_sub(call.since) > SLOW);
        let call = late().find(|call| call.failure.is_some()).or_else(|| late().find(|call| call.is_small()))?;
        let waited = format!("a request has had no answer for {} s", now.saturating_sub(call.since).as_secs());
        Some(Delay { description: call.describe(&waited), failure: call.failure.as_ref().map(|(it, _)| it.kind) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(calls: &mut StoreCalls, now: Time) -> u64 {
        calls.start(now, "s3://bucket", StoreRequest::ListRecords, OnFailure::Retry);
        calls.next_id
    }

    #[test]
    fn a_store_is_in_trouble_when_it_is_silent_and_not_when_it_is_slow() {
        let mut calls = StoreCalls::default();
        let id = begin(&mut calls, Time::ZERO);
        assert!(calls.trouble(ms(1_001)).is_some());
        calls.handle_heard(ms(59_500), "s3://bucket");
        assert!(calls.trouble(ms(60_000)).is_none() && calls.delay(ms(60_000), |_| true).is_some());
        calls.handle(ms(60_000), id, StoreAnswer::Done);

        let troubles = [1, 2, 3].map(|turn| {
            let (id, end) = (begin(&mut calls, ms(60_000) * turn), ms(60_000) * turn + ms(4_000));
            let trouble = calls.trouble(end);
            calls.handle(end, id, StoreAnswer::Done);
            trouble.is_some()
        });
        assert_eq!(troubles, [true, false, false]);
    }

    #[test]
    fn a_store_is_lost_only_after_a_long_failure_and_not_while_it_is_being_copied() {
        use FailureKind::{NoStore, Other, SlowDown, Stalled};
        let rows = [(None, 10), (Some(NoStore), 1), (Some(Other), 10), (Some(Stalled), 10), (Some(SlowDown), 60)];
        for (kind, seconds) in rows {
            let (mut calls, limit) = (StoreCalls::default(), ms(1_000) * seconds);
            let id = begin(&mut calls, Time::ZERO);
            if let Some(kind) = kind {
                calls.handle(limit, id, StoreAnswer::Failed(Failure::new(kind, "")));
            }
            assert!(!calls.is_lost(limit, "s3://bucket") && calls.is_lost(limit + ms(1), "s3://bucket"), "{kind:?}");

            let copy = StoreRequest::CopyObject { from: "s3://bucket".into(), object: Default::default() };
            calls.start(limit, "s3://new", copy, OnFailure::Retry);
            let last_bytes = ms(600_000);
            calls.handle_heard(last_bytes, "s3://new");
            assert!(!calls.is_lost(last_bytes + STALL, "s3://bucket"));
            assert!(calls.is_lost(last_bytes + STALL + ms(1), "s3://bucket"));
        }
    }

    #[test]
    fn one_error_of_a_long_copy_does_not_lose_the_store_but_errors_that_last_do() {
        for (kind, seconds) in [(FailureKind::Other, 10), (FailureKind::SlowDown, 60)] {
            let (mut calls, second) = (StoreCalls::default(), ms(1_000));
            // The copy fills the line, so this listing gets no answer.
            begin(&mut calls, Time::ZERO);
            let copy = StoreRequest::CopyObject { from: "s3://bucket".into(), object: Default::default() };
            calls.start(Time::ZERO, "s3://new", copy, OnFailure::Retry);
            let id = calls.last_id();
            for at in 1..=300 + seconds + 1 {
                calls.handle_heard(second * at, "s3://new");
                if at % 100 == 0 || at > 300 {
                    calls.handle(second * at, id, StoreAnswer::Failed(Failure::new(kind, "")));
                }
                assert_eq!(calls.is_lost(second * at, "s3://bucket"), at > 300 + seconds, "{kind:?} at {at} s");
            }
        }
    }

    #[test]
    fn one_error_of_a_long_listing_is_no_trouble_for_the_rest_of_it_but_errors_that_last_are() {
        let mut calls = StoreCalls::default();
        calls.start(Time::ZERO, "s3://b", StoreRequest::ListObjects, OnFailure::Retry);
        for tenth in 0..700 {
            let now = ms(100) * tenth;
            calls.handle_heard(now, "s3://b");
            if tenth == 150 || tenth >= 500 {
                calls.handle(now, 1, StoreAnswer::Failed("".into()));
            }
            calls.retry(now, &mut VecDeque::new());
            if !(150..175).contains(&tenth) {
                assert_eq!(calls.trouble(now).is_some(), tenth >= 510, "at {now:?}");
            }
            assert_eq!(calls.is_lost(now, "s3://b"), tenth >= 600, "at {now:?}");
        }
    }

    #[test]
    fn slow_down_is_answered_with_ever_fewer_requests_and_is_trouble_only_if_it_lasts() {
        let (mut calls, mut sent) = (StoreCalls::default(), 0);
        let mut out = VecDeque::from([calls.start(Time::ZERO, "s3://b", StoreRequest::ListRecords, OnFailure::Report)]);
        for now in (0..1_000).map(|tick| ms(10) * tick) {
            if out.pop_front().is_some() {
                sent += 1;
                assert!(calls.handle(now, 1, StoreAnswer::Failed(Failure::new(FailureKind::SlowDown, ""))).is_none());
            }
            calls.retry(now, &mut out);
            assert!(calls.trouble(now).is_none());
        }
        assert!((5..20).contains(&sent) && calls.trouble(STALL + ms(1)).is_some());
    }
}
