//! Making sure that a host's store is the leader's. One URL can name two places, as when a share is not mounted.
//!
//! A host's writes count only once it has read this term's fence, and the leader has read back a probe that it wrote.
//! A host is checked again whenever a put of its own fails, or is missing from the leader's store.

use std::time::Duration;

use crate::HostId;
use crate::clock::ms;
use crate::commit::RecordId;
use crate::coordinator::shared::fleet::{Peer, StoreAccess};
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::message::ToHost;
use crate::piece::ObjectName;
use crate::saved::Segment;

const NOT_SHARED: &str = "what it writes doesn't appear in the leader's store";
const RETRY_AFTER: Duration = ms(500);
/// A check without an answer is ordered again after this long. It keeps its probe, so a late answer still counts.
const UNANSWERED: Duration = ms(15_000);

/// Starts the checks that are due.
pub fn start_due(cx: &mut Context, fence: RecordId) {
    if cx.config.store.is_none() {
        return;
    }
    let is_due = |peer: &&Peer| match peer.store {
        StoreAccess::Unchecked => true,
        StoreAccess::Checking { since, .. } => cx.since(since) > UNANSWERED,
        StoreAccess::Failed { at, .. } => cx.since(at) > RETRY_AFTER,
        StoreAccess::Verified => false,
    };
    for host in cx.fleet.heard(cx.now).filter(is_due).map(|peer| peer.info().id).collect::<Vec<_>>() {
        let id = Segment::new_probe_id(cx.random());
        let probe = ObjectName { owner: cx.job.commit.owner(), step: cx.job.agreed, id, index: 0 };
        let Some(peer) = cx.fleet.get_mut(host) else { continue };
        let probe = peer.begin_store_check(cx.now, probe);
        cx.send(host, ToHost::CheckStore { fence, probe });
    }
}

/// A host that was not following this leader has ignored the request for a check.
pub fn handle_reconnected(cx: &mut Context, host: HostId) {
    if let Some(peer) = cx.fleet.get_mut(host) {
        peer.restart_store_check();
    }
}

pub fn handle_checked(cx: &mut Context, host: HostId, probe: ObjectName, error: Option<String>) {
    let Some(url) = cx.config.store.clone() else { return };
    match error {
        _ if cx.fleet.get(host).is_none_or(|peer| !peer.store.is_checking(probe)) => {}
        Some(why) => fail(cx, host, why),
        None => cx.call_store_once(&url, StoreRequest::ReadObject(probe)),
    }
}

/// Returns whether the object that has been read is a probe.
pub fn handle_read(cx: &mut Context, probe: ObjectName, answer: &StoreAnswer) -> bool {
    let Some(peer) = cx.fleet.iter_mut().find(|peer| peer.store.is_checking(probe)) else { return false };
    let host = peer.info().id;
    match answer {
        StoreAnswer::Pieces(found) if found.contains(&probe.probe_key()) => peer.pass_store_check(),
        StoreAnswer::Failed(failure) => fail(cx, host, format!("the leader can't read what it has written: {failure}")),
        _ => fail(cx, host, NOT_SHARED.into()),
    }
    true
}

/// The leader's store lacks an object that the host said it had put. It may pass its next check all the same.
pub fn handle_missing_object(cx: &mut Context, host: HostId) {
    fail(cx, host, NOT_SHARED.into());
    if let Some(peer) = cx.fleet.get_mut(host) {
        peer.shun(cx.now);
    }
}

fn fail(cx: &mut Context, host: HostId, why: String) {
    if cx.fleet.get(host).is_some_and(|peer| !peer.is_store_failure_logged) {
        cx.note(format!("warning: {} can't use the store: {why}", cx.fleet.name(host)));
    }
    if let Some(peer) = cx.fleet.get_mut(host) {
        peer.fail_store_check(cx.now, why);
    }
}
