//! What `instep stop` waits for once the stop is in the ledger, so that an export after it has the last step.

use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::Snapshots;
use crate::coordinator::shared::stopping;
use crate::message::Answer;

/// Hosts that are running have connected to a new process by then.
const HOSTS_CONNECT: Duration = ms(2_000);

/// The answer to [`crate::message::Command::FinalSnapshot`]. A leader that is still starting has no `snapshots`.
pub fn answer(cx: &Context, snapshots: Option<&Snapshots>) -> Answer {
    let last = cx.job.agreed;
    if snapshots.is_some() {
        let saved = cx.committed.snapshot.as_ref().map(|snapshot| snapshot.step);
        if !cx.job.stopped {
            return Answer::Refused("the job was stopped, and has been resumed".into());
        } else if stopping::unsaved_count(cx, &cx.committed).is_some() && is_store_at_work(cx) {
            return Answer::Waiting("the store, to take the record of the stop".into());
        } else if saved == Some(last) || cx.job.commit.snapshot.is_none() {
            return Answer::Done(String::new());
        }
    }
    let is_saving = snapshots.is_some_and(Snapshots::is_taking);
    let has_workers = cx.fleet.iter().any(|peer| peer.roster.as_ref().is_none_or(|it| !it.alive.is_empty()));
    let is_recorded = snapshots.is_some() && cx.job.commit.snapshot.as_ref().is_some_and(|it| it.step == last);
    let is_end_unsaved = snapshots.is_some() && cx.job.unsaved_end(&cx.committed).is_some();
    if has_workers || is_saving || is_end_unsaved || is_recorded || cx.now < HOSTS_CONNECT {
        return Answer::Waiting(format!("the snapshot of step {last}"));
    }
    Answer::Done("no worker is left to save a final snapshot, so an export may lack the last steps, and then needs --allow-older".into())
}

/// The ledger has the stop, so the command doesn't wait for a store that may be gone for good.
fn is_store_at_work(cx: &Context) -> bool {
    cx.own_store_trouble().is_none() && cx.store_health.suspect().is_none()
}
