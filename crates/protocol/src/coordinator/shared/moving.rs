//! What an operator is told about transfers, and when they may be told that data is lost.
//!
//! An operator who reads that data is lost may give up committed steps. So that is said only on the evidence of answers,
//! never of errors or silence, and never while a host is downloading. Until then `status` says how far the bytes have got.

use std::collections::BTreeMap;
use std::time::Duration;

use super::fleet::Peer;
use super::names::some_of;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::message::{Awaited, Holdup};
use crate::transfer::{FailureKind, FetchFailure, Flow, Progress, STALL};
use crate::{HostId, Time};

/// Bytes count as moving for this long after the last.
const MOVING: Duration = ms(2_000);
/// A host that lacks a piece says so again after each try, which may include a dial that times out.
const REPORT_LASTS: Duration = ms(4_000);

/// The last thing that each host could not download, after several tries.
#[derive(Clone, Debug, Default)]
pub struct FailedDownloads(BTreeMap<HostId, (FetchFailure, Time)>);

impl FailedDownloads {
    pub fn handle_report(&mut self, cx: &Context, host: HostId, failure: FetchFailure) {
        self.0.retain(|host, _| cx.fleet.get(*host).is_some());
        self.0.insert(host, (failure, cx.now));
    }

    /// The reports that still hold. A try that ends in an error takes longer than one that ends in an answer.
    fn current<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (HostId, &'a FetchFailure)> {
        self.0.iter().filter_map(move |(host, (failure, at))| {
            let lasts = if failure.error.is_some() && cx.fleet.is_heard(cx.now, *host) {
                REPORT_LASTS + STALL
            } else {
                REPORT_LASTS
            };
            (cx.since(*at) < lasts).then_some((*host, failure))
        })
    }

    /// Whether any host's download is moving. One that has begun and reports no failure gets until it has stalled.
    pub fn is_any_moving(&self, cx: &Context) -> bool {
        cx.fleet.heard(cx.now).any(|peer| {
            let has_failed = self.current(cx).any(|(host, _)| host == peer.info().id);
            let time = if peer.beat.downloading.is_some() && !has_failed { STALL } else { MOVING };
            peer.activity.has_moved_within(Flow::Fetch, time, cx.now)
        })
    }

    /// What a job waits for when no worker has its state, if a download has failed and none is moving.
    pub fn holdup(&self, cx: &Context) -> Option<Holdup> {
        if self.is_any_moving(cx) {
            return None;
        }
        let is_there = |host| cx.fleet.is_heard(cx.now, host);
        // One host may lack only a way to what another is still trying to read.
        let Some((host, failure)) = self.current(cx).find(|(_, failure)| !failure.shows_loss(is_there)) else {
            let (_, FetchFailure { what, .. }) = self.current(cx).next()?;
            let way_back = way_to_old_store(&cx.job.commit);
            let reason = format!("a host or a store that holds {what}.{way_back} If it is gone, run `instep recover`");
            return Some(Holdup { awaited: Awaited::SavedData, reason, data_lost: true });
        };
        if let Some(reason) = own_store_holdup(cx).filter(|_| failure.error.is_some()) {
            return Some(Awaited::Store.said_as(reason));
        }
        let silent: Vec<_> = failure.silent.iter().filter(|it| is_there(**it)).map(|it| cx.fleet.name(*it)).collect();
        let why = match (&failure.error, some_of(silent.iter().map(String::as_str))) {
            (Some(error), _) => format!(", which has failed so far: {error}"),
            (None, Some(hosts)) => format!(" from {hosts}, which it can't reach"),
            (None, None) => String::new(),
        };
        Some(Awaited::Download.said_as(format!("{} to read {}{why}", cx.fleet.name(host), failure.what)))
    }

    /// The hosts that gave no answer in this host's last download, if that brought nothing.
    pub fn silent_sources(&self, cx: &Context, host: HostId) -> Vec<HostId> {
        let (Some((failure, at)), Some(peer)) = (self.0.get(&host), cx.fleet.get(host)) else { return Vec::new() };
        let age = cx.since(*at);
        let is_outdated = age >= REPORT_LASTS + STALL || peer.activity.has_moved_within(Flow::Fetch, age, cx.now);
        if is_outdated || failure.is_only_slow() { Vec::new() } else { failure.silent.clone() }
    }

    /// Whether learners need a piece that neither the store nor any host that is here has.
    pub fn shows_loss(&self, cx: &Context) -> bool {
        self.holdup(cx).is_some_and(|holdup| holdup.data_lost)
    }

    /// Whether a host has failed to get a piece that the ledger's newest commit record needs.
    pub fn concerns_needed_piece(&self, cx: &Context) -> bool {
        self.current(cx).any(|(_, failure)| cx.job.commit.needed().any(|piece| Some(piece.key) == failure.piece))
    }

    /// A clause that says who is downloading and how far they have got, or what they can't get. It may be empty.
    pub fn describe_downloads(&self, cx: &Context) -> String {
        let stuck = self.current(cx).find(|(_, failure)| !failure.is_only_slow());
        if let Some((host, failure)) = stuck.filter(|_| !self.is_any_moving(cx)) {
            return format!("; {} has so far failed to get {failure}", cx.fleet.name(host));
        }
        let loading = || cx.fleet.heard(cx.now).filter(|peer| peer.beat.downloading.is_some());
        if let Some(hosts) = some_of(loading().map(|peer| &*peer.info().name)) {
            let progress: Progress = loading().filter_map(|peer| peer.beat.downloading).sum();
            return format!("; the snapshot is being downloaded to {hosts}: {progress} so far{}", slow_down(cx));
        }
        let replaying = cx.fleet.heard(cx.now).filter(|peer| is_moving(cx, peer, Flow::Fetch));
        some_of(replaying.map(|peer| &*peer.info().name))
            .map_or_else(String::new, |hosts| format!("; the log is being downloaded to {hosts}{}", slow_down(cx)))
    }
}

/// Whether a host has a learner that is still behind, and bytes are arriving for it.
pub fn is_any_learner_downloading(cx: &Context) -> bool {
    let is_behind = |peer: &&Peer| peer.beat.downloading.is_some() || peer.beat.lease.is_some();
    cx.fleet.heard(cx.now).filter(is_behind).any(|peer| is_moving(cx, peer, Flow::Fetch))
}

/// Whether any host is downloading, or writing to the store.
pub fn is_any_transfer_moving(cx: &Context) -> bool {
    cx.fleet.heard(cx.now).any(|peer| is_moving(cx, peer, Flow::Store) || is_moving(cx, peer, Flow::Fetch))
}

pub fn is_moving(cx: &Context, peer: &Peer, flow: Flow) -> bool {
    peer.activity.has_moved_within(flow, MOVING, cx.now)
}

/// A clause that says how far the hosts have got with their writes, if those are moving.
pub fn writes(cx: &Context) -> String {
    let flow = Flow::of(cx.sink());
    let writers = || cx.fleet.heard(cx.now).filter(|peer| peer.beat.saving.is_some());
    if !writers().any(|peer| is_moving(cx, peer, flow)) {
        return slow_down(cx).into();
    }
    let progress: Progress = writers().filter_map(|peer| peer.beat.saving).sum();
    format!("; {progress} have been written so far{}", slow_down(cx))
}

fn slow_down(cx: &Context) -> &'static str {
    let is_throttled = |peer: &Peer| peer.activity.has_moved_within(Flow::SlowDowns, 2 * MOVING, cx.now);
    if cx.fleet.heard(cx.now).any(is_throttled) { "; the store asks hosts to slow down" } else { "" }
}

/// What the job waits for, if one of the leader's own requests to the store is failing or slow.
///
/// | the store | the advice |
/// | --- | --- |
/// | moves any host's bytes, answers slowly, or asks to slow down | none |
/// | gives only errors, or nothing | `instep store`, which by itself gives nothing up |
/// | answers that its folder or bucket doesn't exist | `instep store --accept-data-loss` |
pub fn store_holdup(cx: &Context, is_picked: impl Fn(&str) -> bool) -> Option<String> {
    let delay = cx.store_calls.delay(cx.now, is_picked)?;
    let advice = match delay.failure {
        _ if is_any_transfer_moving(cx) => writes(cx),
        None | Some(FailureKind::SlowDown | FailureKind::Full) => String::new(),
        Some(FailureKind::Stalled | FailureKind::Outage | FailureKind::Other | FailureKind::OtherVersion) => {
            ". If it is gone for good, `instep store` with another URL or --none says how to leave it".into()
        }
        Some(FailureKind::NoStore) => format!(". {IF_STORE_IS_GONE}"),
    };
    Some(format!("{}{advice}", delay.description))
}

/// The same for the job's own store. During `instep store` there are also requests to another.
pub fn own_store_holdup(cx: &Context) -> Option<String> {
    store_holdup(cx, |url| Some(url) == cx.config.store.as_deref())
}

/// The way back from a move whose hosts were lost, as a further sentence.
pub fn way_to_old_store(record: &CommitRecord) -> &'static str {
    if !record.may_old_store_have_state() {
        return "";
    }
    " If a store that the job has left is still there, it may have every step: run `instep store` with its URL and \
     --dry-run, and then with --accept-data-loss."
}

/// The way out of a store that is lost.
pub const IF_STORE_IS_GONE: &str =
    "If it is gone for good, run `instep store --accept-data-loss` with its URL, another URL or --none";
