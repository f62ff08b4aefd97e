//! The coordinator's requests to a store. Each is repeated until it has a definite answer, or the role changes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::action::{Action, StoreAnswer, StoreRequest};
use crate::Time;
use crate::clock::ms;
use crate::commit::store_name;
use crate::transfer::{Failure, FailureKind};

const RETRY_AFTER: Duration = ms(100);
/// A request that has had no answer for this long is worth telling an operator about.
const SLOW: Duration = ms(1_000);
/// How long a lookup of new objects is repeated after errors.
const LOOKUP_RETRIES: Duration = ms(5_000);

#[derive(Clone, Debug)]
struct Call {
    url: String,
    request: StoreRequest,
    since: Time,
    /// Its last error, and when it is sent again. `None` there means that it has been.
    failure: Option<(Failure, Option<Time>)>,
    on_failure: OnFailure,
}

impl Call {
    /// A lookup that keeps failing may be about one bad object. It is reported, so that another can take its place.
    fn is_worth_repeating(&self, now: Time) -> bool {
        let is_lookup = matches!(self.request, StoreRequest::FindObjects(_));
        self.on_failure == OnFailure::Retry && !(is_lookup && now.saturating_sub(self.since) >= LOOKUP_RETRIES)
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

#[derive(Clone, Debug, Default)]
pub struct StoreCalls {
    /// Oldest first.
    calls: BTreeMap<u64, Call>,
    next_id: u64,
}

impl StoreCalls {
    pub fn start(&mut self, now: Time, url: &str, request: StoreRequest, on_failure: OnFailure) -> Action {
        self.next_id += 1;
        self.calls.insert(
            self.next_id,
            Call { url: url.into(), request: request.clone(), since: now, failure: None, on_failure },
        );
        Action::Store { id: self.next_id, url: url.into(), request }
    }

    /// The number of the request that was started last. It tells its answer from that to an earlier one of its kind.
    pub fn last_id(&self) -> u64 {
        self.next_id
    }

    pub fn handle(&mut self, now: Time, id: u64, answer: StoreAnswer) -> Option<Answered> {
        let call = self.calls.get_mut(&id)?;
        // A deletion is tried once. Nothing depends on it, and the next listing finds what is left.
        if let StoreAnswer::Failed(error) = &answer
            && !matches!(call.request, StoreRequest::Delete { .. })
            && (call.is_worth_repeating(now) || error.kind == FailureKind::SlowDown)
        {
            call.failure = Some((error.clone(), Some(now + RETRY_AFTER)));
            return None;
        }
        let Call { url, request, .. } = self.calls.remove(&id)?;
        Some(Answered { id, url, request, answer })
    }

    pub fn retry(&mut self, now: Time, out: &mut VecDeque<Action>) {
        for (&id, call) in &mut self.calls {
            if let Some((_, due)) = &mut call.failure
                && due.take_if(|due| *due <= now).is_some()
            {
                out.push_back(Action::Store { id, url: call.url.clone(), request: call.request.clone() });
            }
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
        self.calls.values().any(|call| call.failure.is_some() && now.saturating_sub(call.since) > SLOW)
    }

    /// What is wrong with the store, if a request has been failing or hanging for a while.
    pub fn trouble(&self, now: Time) -> Option<String> {
        self.trouble_with(now, |_| true)
    }

    /// The same, for the stores whose URLs are picked.
    pub fn trouble_with(&self, now: Time, is_picked: impl Fn(&str) -> bool) -> Option<String> {
        // A large object may rightly take long to read.
        let is_slow = |call: &&Call| {
            call.failure.is_some()
                || !matches!(call.request, StoreRequest::ReadObject(_) | StoreRequest::CopyObject { .. })
        };
        let mut calls = self.calls.values().filter(|call| is_picked(&call.url));
        let call = calls.find(is_slow).filter(|call| now.saturating_sub(call.since) > SLOW)?;
        let why = call.failure.as_ref().map_or("it doesn't answer", |(error, _)| &error.message);
        Some(format!("the store {}: {why}", store_name(&call.url)))
    }
}
