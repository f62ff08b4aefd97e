//! What goes into the next commit record, and when one is due.

use std::sync::Arc;

use super::replication::lone_disk;
use super::store::change::PendingChange;
use super::{Durability, Protection, ReserveCopies, Snapshots, kept, store};
use crate::commit::{CommitUpdate, ResultHash};
use crate::coordinator::Context;
use crate::coordinator::shared::stopping;
use crate::job_state::Body;
use crate::saved::AgreedStep;
use crate::{AttemptId, Epoch, Step};

impl Durability {
    /// The entry of the next commit record, or of damage in the store, if one is due.
    pub fn decide(&mut self, cx: &mut Context, snapshots: &Snapshots) -> Option<Body> {
        if let Some(body) = store::scrub::record_faults(cx, &self.scrub.kept) {
            return Some(body);
        }
        if !self.records.has_read_back(cx) || cx.now < cx.earliest_record {
            return None;
        }
        // Choosing witnesses costs a look at every host, so it isn't tried on every message.
        let awaits_kept = snapshots.saved().is_none() && cx.job.overtaken().is_some();
        let is_stuck = self.is_held_back || awaits_kept || self.lacks_witnesses() || !self.records.is_idle();
        let may_have_news = self.segments.has_saved(cx.job.commit.step.next())
            || snapshots.is_ready(self.newest_for_snapshot(cx, cx.job.commit.step))
            || self.new_result_hash(cx, cx.job.commit.step).is_some()
            || unsaved_change(cx).is_some()
            || stopping::unsaved_count(cx, &cx.job.commit).is_some()
            || cx.job.unsaved_end(&cx.job.commit).is_some();
        let is_worth_trying = std::mem::take(&mut self.is_stale) || (may_have_news && !is_stuck);
        if is_worth_trying && self.records.may_begin(cx) {
            let change = self.store_change.as_ref().filter(|_| self.records.is_idle() && !self.do_disks_lack_kept(cx));
            let closing = change.and_then(|change| {
                let closing = change.closing_update(cx)?;
                change.leave_behind(cx, closing, self.kept_copies.uncopied(cx))
            });
            let is_closing = closing.is_some();
            let update = closing.unwrap_or_else(|| self.next_update(cx, snapshots));
            let is_due = update != CommitUpdate::default() || self.records.is_due(cx);
            if is_due && self.records.begin(cx, update.clone()) {
                self.deleter.handle_proposed(&update);
                self.store_change.iter_mut().filter(|_| is_closing).for_each(PendingChange::handle_closing);
            }
        }
        if let Some(update) = self.records.take_entry() {
            return Some(Body::Commit(update));
        }
        let saved = snapshots.saved()?;
        if snapshots.is_withheld
            && let Some(body) = ReserveCopies::entry_for(cx, &self.snapshot_copies)
        {
            return Some(body);
        }
        let is_in_doubt = snapshots.is_contested || snapshots.is_withheld || snapshots.is_unconfirmed();
        lone_disk::due_reserve(cx, saved, is_in_doubt).inspect(|_| self.deleter.handle_proposed_snapshot(saved.id))
    }

    /// The newest step of which a record may name a snapshot, if its log ends at `logged`.
    fn newest_for_snapshot(&self, cx: &Context, logged: Step) -> Step {
        match cx.job.commit.snapshot {
            // The first may be of a checkpoint.
            None => Step(u64::MAX),
            Some(_) if self.commits_by_snapshot(cx) => cx.job.agreed,
            Some(_) => logged,
        }
    }

    /// Everything that is ready to be committed.
    fn next_update(&mut self, cx: &Context, snapshots: &Snapshots) -> CommitUpdate {
        let mut update = CommitUpdate::default();
        if self.records.may_have_data(cx) && !cx.job.commit.is_closing {
            // They go first and alone, so that nothing is committed on top of them.
            self.lost_copies.retain(|lost| lost.is_news_to(&cx.job.commit));
            if !self.lost_copies.is_empty() {
                return CommitUpdate { lost_copies: self.lost_copies.iter().copied().collect(), ..update };
            }
            update.segments = self.segments.ready(cx);
            let snapshot = snapshots.ready(cx, self.newest_for_snapshot(cx, update.last_step(&cx.job.commit)));
            update.snapshot = snapshot.and_then(|snapshot| self.snapshot_copies.complete(cx, snapshot));
            let is_saved = |step: &Step| update.snapshot.as_ref().is_some_and(|new| new.manifest.step == *step);
            if let Some(overtaken) = cx.job.overtaken().filter(|step| !is_saved(step)) {
                update.segments.retain(|segment| segment.last <= overtaken);
            }
            // A step that members wait for was checked before it was agreed. They could not save a snapshot of it.
            let was_checked = |step: &Arc<AgreedStep>| !cx.job.commit.inherits_unchecked(step);
            let is_checked = cx.job.pending.iter().any(|step| step.finishes.commit && was_checked(step));
            let is_checked = is_checked && !(store::restoring::is_awaited(cx) && self.can_restore());
            // A snapshot that took long is older than part of the committed log, and that part may be what is lost.
            let replaces_log = update.snapshot.as_ref().is_some_and(|new| new.manifest.step >= cx.job.commit.step);
            let is_safe = || replaces_log || is_checked || Protection::for_agreed_steps(cx).allows_commit(cx);
            self.is_held_back = !update.segments.is_empty() && !is_safe();
            if self.is_held_back {
                update.segments.clear();
            }
            self.handover.add_to(cx, &mut update);
            update.result_hash = self.new_result_hash(cx, update.last_step(&cx.job.commit));
            update.lone_epoch = unsaved_lone_epoch(cx, update.last_step(&cx.job.commit));
            update.changed_after = unsaved_change(cx);
            update.damaged = (cx.job.damaged != cx.job.commit.damaged).then(|| cx.job.damaged.clone());
            update.ended_after = cx.job.unsaved_end(&cx.job.commit);
            update.kept_parts = self.kept_copies.unrecorded(cx);
            update.moves_kept_to_disks = self.kept_copies.unrecorded_move(cx);
            update.keep_policy = kept::policy_to_record(cx, update.last_step(&cx.job.commit));
            update.requested_steps = kept::requests::unrecorded(cx);
            update.stops = stopping::unsaved_count(cx, &cx.job.commit);
        }
        update
    }

    /// The hash of a step's result goes in the record that commits the step, or in a later one.
    fn new_result_hash(&self, cx: &Context, step: Step) -> Option<ResultHash> {
        let hash = if step == cx.job.agreed {
            self.result_hash.filter(|hash| hash.attempt == cx.job.last_agreed).or_else(|| cx.job.inherited_hash())
        } else {
            // The next step has it, but is given up if every host dies before its commit.
            let (this, next) = (cx.job.step(step)?, cx.job.step(step.next())?);
            (step > cx.job.commit.step).then_some(ResultHash { attempt: this.attempt, hash: next.state_hash })
        };
        hash.filter(|hash| Some(*hash) != cx.job.commit.result_hash)
    }
}

/// The epoch of a step that is about to be committed, if it had one member and no commit record says so.
fn unsaved_lone_epoch(cx: &Context, step: Step) -> Option<Epoch> {
    let job = &cx.job;
    let epoch = job.step(step).filter(|_| step > job.commit.step)?.epoch;
    (job.had_one_member(epoch) && job.commit.lone_epoch != Some(epoch)).then_some(epoch)
}

/// The attempt after which a loop has changed the state, if the ledger has that and no commit record does.
fn unsaved_change(cx: &Context) -> Option<AttemptId> {
    let job = &cx.job;
    job.changed_after.filter(|it| *it == job.last_agreed && Some(*it) != job.commit.changed_after)
}
