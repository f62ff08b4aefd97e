//! Moving the job to another store, or to none, for `instep store`.
//!
//! Steps pause, the members save a snapshot in the new place, and a closing record in the old one names it. The leader
//! then starts a term under the new store. So whoever later reads the old store learns that the job has left.

use super::snapshots::Snapshots;
use crate::commit::{StoreChange, store_name};
use crate::coordinator::fleet::StoreAccess;
use crate::coordinator::store_calls::Answered;
use crate::coordinator::store_scan::StoreScan;
use crate::coordinator::{Context, Restart};
use crate::message::{Answer, Decision, DecisionKind};

#[derive(Clone, Debug)]
enum Stage {
    /// The new store is tested, and must hold no other job.
    Checking(StoreScan),
    /// No step is agreed, until all that were are committed.
    Draining,
    Snapshotting,
    /// The closing record is on its way, and the move can't be called off any more.
    Closing,
}

#[derive(Clone, Debug)]
pub struct StoreMove {
    decision: u64,
    pub url: Option<String>,
    stage: Stage,
}

impl StoreMove {
    /// Begins the move that an operator is asking for, if any.
    pub fn begin(cx: &mut Context) -> Option<Self> {
        let Decision { id, kind: DecisionKind::Store(url), .. } = cx.decisions.current()?.clone() else { return None };
        if url.as_deref().map(store_name) == cx.record.commit.store {
            return None;
        }
        let stage = url.as_ref().map_or(Stage::Draining, |url| Stage::Checking(StoreScan::begin(cx, url, true)));
        Some(Self { decision: id, url, stage })
    }

    pub fn pauses_steps(&self) -> bool {
        !matches!(self.stage, Stage::Checking(_))
    }

    pub fn describe(&self) -> &'static str {
        match self.stage {
            Stage::Checking(_) => "the new store, to be tested",
            Stage::Draining => "running members, and the last steps to be committed, before the store is changed",
            Stage::Snapshotting => "running members to save a snapshot, before the store is changed",
            Stage::Closing => "the closing record, to change the store",
        }
    }

    pub fn handle_store(&mut self, cx: &mut Context, answered: Answered) {
        if let Stage::Checking(scan) = &mut self.stage {
            scan.handle(cx, answered);
        }
    }

    /// Returns the move for as long as it goes on.
    pub fn advance(mut self, cx: &mut Context, snapshots: &mut Snapshots, is_drained: bool) -> Option<Self> {
        let Some(decision) = cx.decisions.current().filter(|decision| decision.id == self.decision) else {
            if let Stage::Checking(scan) = &self.stage {
                cx.store_calls.abandon_store(&scan.url);
            }
            if matches!(self.stage, Stage::Snapshotting) {
                cx.restart = Some(Restart { why: "the change of the store was called off".into(), is_trusted: true });
            }
            // The closing record of an earlier command may be waiting for a store that is gone.
            let is_given_up = cx.decisions.current().is_some_and(|decision| decision.accept_data_loss);
            if matches!(self.stage, Stage::Closing) && is_given_up && cx.store_calls.trouble(cx.now).is_some() {
                cx.restart = Some(Restart { why: "an operator has given up the store".into(), is_trusted: true });
            }
            return Some(self).filter(|it| matches!(it.stage, Stage::Snapshotting | Stage::Closing));
        };
        let is_stuck = cx.store_calls.trouble(cx.now).is_some();
        if decision.accept_data_loss && self.pauses_steps() && is_stuck {
            cx.decisions.allow_giving_up_store();
            cx.restart = Some(Restart { why: "an operator has given up the store".into(), is_trusted: true });
        }
        // Hosts use one store at a time. So learners can't load the state while members save it to the new one.
        let mut members = cx
            .fleet
            .awake(cx.now)
            .filter_map(|(peer, roster)| Some((cx.record.membership.crew(peer.info().id)?, roster)));
        let has_members = members.any(|(crew, roster)| crew.members.iter().any(|it| roster.alive.contains(&it.serial)));
        let can_save = has_members || cx.record.commit.snapshot.is_none();
        drop(members);
        match &self.stage {
            Stage::Checking(scan) => match judge(cx, scan) {
                Some(Ok(())) => self.stage = Stage::Draining,
                Some(Err(why)) => {
                    cx.decisions.conclude(self.decision, Answer::Refused(why));
                    return None;
                }
                None => {}
            },
            Stage::Draining if is_drained && can_save => {
                snapshots.cancel();
                cx.data_store.clone_from(&self.url);
                cx.is_moving = true;
                cx.fleet.iter_mut().for_each(|peer| peer.store = StoreAccess::Unchecked);
                self.stage = Stage::Snapshotting;
            }
            Stage::Snapshotting if !can_save => {
                let why = "the members were lost during the change of the store".into();
                cx.restart = Some(Restart { why, is_trusted: true });
            }
            Stage::Snapshotting if cx.record.commit.snapshot.is_some() => snapshots.order_from_members(cx),
            Stage::Draining | Stage::Snapshotting | Stage::Closing => {}
        }
        Some(self)
    }

    /// What the next record says about the store. `has_snapshot`: it names a new one.
    pub fn change(&self, cx: &Context, has_snapshot: bool) -> StoreChange {
        let is_ready = has_snapshot || cx.record.commit.snapshot.is_none();
        match self.stage {
            Stage::Snapshotting if is_ready => StoreChange::Move(self.url.as_deref().map(store_name)),
            _ => StoreChange::Unchanged,
        }
    }

    pub fn handle_closing(&mut self) {
        self.stage = Stage::Closing;
    }
}

/// Whether the job may move to the store, once that is known. It may go back to one that it has left.
fn judge(cx: &Context, scan: &StoreScan) -> Option<Result<(), String>> {
    if let Some(why) = scan.why_unsuitable() {
        return Some(Err(why.into()));
    }
    let (listing, ours) = (scan.result()?, &cx.record.commit);
    let is_left = listing
        .record
        .as_ref()
        .is_some_and(|it| it.job == ours.job && it.id.generation <= ours.id.generation && it.id < ours.id);
    let name = store_name(&scan.url);
    Some(if listing.highest.is_none() || is_left { Ok(()) } else { Err(format!("the store {name} holds another job")) })
}
