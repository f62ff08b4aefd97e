//! When a snapshot is taken, and what follows when one is given up.
//!
//! `sources` chooses the workers, `taking` sees one snapshot through, and `slices` keeps track of its slices.
//! Whether it counts is decided in [`self::proof`]. `recopying` says when the last one is copied again in its place,
//! `resuming` when one goes on from the last try, and `overtaking` whether steps wait for that of a kept step.

mod overtaking;
pub mod proof;
mod recopying;
mod resuming;
mod slices;
mod sources;
mod taking;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use self::proof::Comparison;
pub use self::proof::ReportedHashes;
use self::resuming::Interrupted;
use self::sources::{Sources, is_checking_stores, lacks_newest};
use self::taking::{Failure, NewestResult, Taking};
use super::piece_map::{Counting, lacks_a_piece};
use super::replication::copies::Protection;
use super::replication::lone_disk;
use super::retention;
use super::retention::disk_room;
use crate::audit::{Finding, time_to_hash};
use crate::clock::ms;
use crate::commit::NewSnapshot;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::held_log::MOST_LOG_DESCRIPTION;
use crate::job_state::Body;
use crate::message::{SnapshotReport, ToHost};
use crate::saved::Manifest;
use crate::transfer::{FetchFailure, STALL};
use crate::{HostId, Step, Time, WorkerId};

/// A snapshot is due when the log is twice the state and this old, which keeps a learner's replay short...
const USUAL_AGE: Duration = ms(4_000);
/// ...and in any case at this age, or when describing the log takes this many bytes of every commit record.
const GREATEST_AGE: Duration = ms(60_000);
const USUAL_LOG_DESCRIPTION: usize = 64 << 10;
/// Or when the log has this many segments. Each is an object to list and to fetch, however few bytes it has.
const USUAL_SEGMENTS: usize = 512;
/// The steps of a member that is left alone stay in the log up to these bounds, which leave room for those that come during a snapshot.
const HELD_STEPS: u64 = 1_024;
const HELD_LOG_DESCRIPTION: usize = MOST_LOG_DESCRIPTION / 4 * 3;
/// The pause after a snapshot before one that repairs or replaces it.
const BREATHER: Duration = ms(200);
/// How long the hosts may take to delete what a snapshot has replaced, and to report the room.
const TRIMMING: Duration = ms(3_000);
/// The longest that the last snapshot waits for workers that are still replaying, so that they can be compared.
const GATHERING: Duration = ms(3_000);
/// So much of the first snapshot's time says nothing of later ones, since one host saves it while the others start.
const START_UP: Duration = ms(1_500);
/// How often a snapshot is looked at while nothing is reported of it.
const REVIEW_EVERY: Duration = ms(50);
/// Snapshots count as failing after this many were given up in a row, or once writes have failed for this long.
const FAILING: (u32, Duration) = (3, ms(1_000));

/// The bytes of steps since the last snapshot at which the log is twice the state. The two steps up to that snapshot are
/// kept too, and count as up to a third of it. Without that limit, a state of one step's size would be saved in every step.
fn usual_log_bytes(state_bytes: u64, step_bytes: u64) -> u64 {
    let whole = state_bytes.saturating_mul(2);
    whole - step_bytes.saturating_mul(2).min(whole / 3)
}

#[derive(Clone, Debug, Default)]
pub struct Snapshots {
    taking: Option<Taking>,
    /// The last try at a kept step's snapshot, until the next begins.
    interrupted: Option<Interrupted>,
    /// The job's present snapshot, while it is being given further copies in place of a new one.
    recopying: Option<Arc<Manifest>>,
    /// Without a store, the bytes of further steps that fitted on the disks beside `taking` when it was begun.
    room_for_log: Option<u64>,
    next_review: Time,
    /// When the last one was ordered.
    began: Time,
    /// When the last one was saved or given up.
    ended: Time,
    /// In a row.
    pub failures: u32,
    pub last_failure: Option<String>,
    /// How many of those were given up because workers did not answer.
    unanswered: u32,
    /// A snapshot of this term has failed its proof. The user's loop may borrow the state between any two steps, so
    /// from then on it waits until the slices are copied.
    holds_loop: bool,
    /// The next one must find who has drifted, since the step that would do so waits for it.
    must_find_drift: bool,
    /// The last one that was begun has been given up because the state may have been borrowed.
    pub was_unprovable: bool,
    /// Flushes have been ended since the last one was saved, so that the loops come back with the state put right.
    has_ended_flushes: bool,
    /// Since when the last snapshot has waited for more workers to replay its step.
    gathering: Option<Time>,
    pub state_bytes: u64,
    /// The one that is saved rests on a single worker's hash, and no commit record may name it for now.
    pub is_withheld: bool,
    /// Another worker has a different hash of the newest step's result, and nothing says who is right.
    pub is_contested: bool,
    /// Workers that a snapshot has shown to have drifted, until the leader has dealt with them.
    finding: Option<Finding>,
    /// What a learner could get from nobody, and when it last said so.
    pub missing: Option<(String, Time)>,
    /// The step of the last snapshot that was saved after such a report.
    saved_for_learner: Option<Step>,
    /// How long the last one took, unless the try before it had been given up.
    first_try_took: Option<Duration>,
    /// The hosts that were waiting to join when a kept step was last overtaken.
    kept_out: BTreeSet<HostId>,
    /// The last step after which the next has had to wait for a kept step's snapshot, and since when.
    awaited_kept: Option<(Step, Time)>,
}

impl Snapshots {
    pub fn new(cx: &Context) -> Self {
        Self {
            state_bytes: cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes),
            ended: cx.now,
            ..Self::default()
        }
    }

    /// Whether [`Self::order_final`] has anything to save.
    pub fn lacks_newest(cx: &Context) -> bool {
        lacks_newest(cx)
    }

    /// Whether no step can be committed without a new snapshot, and this host's disk has let the last try down.
    pub fn has_failed_on(cx: &Context, peer: &Peer) -> bool {
        let has_failed = cx.lone_disk.failed_snapshot() == Some(cx.job.agreed) && cx.now < peer.shunned_until;
        has_failed && cx.config.store.is_none() && Protection::of(cx).copies == 0
    }

    pub fn is_taking(&self) -> bool {
        self.taking.is_some() || self.recopying.is_some()
    }

    /// The same, or one could be ordered as soon as the hosts have checked the store, as they do after a takeover.
    pub fn is_taking_soon(&self, cx: &Context) -> bool {
        self.is_taking() || is_checking_stores(cx)
    }

    /// The id in the names of the objects that are being written.
    pub fn taking_id(&self) -> Option<u64> {
        self.taking.as_ref().map(|taking| taking.manifest.id)
    }

    /// The same, or the id of the objects that the next try will keep.
    pub fn unfinished_id(&self) -> Option<u64> {
        self.taking_id().or(self.interrupted.as_ref().map(|it| it.manifest.id))
    }

    /// Whether the snapshot that is being taken may still need this host.
    pub fn involves(&self, host: HostId) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.involves(host))
    }

    /// Whether this host has slices in memory that its disk has yet to take.
    pub fn is_being_written_by(&self, host: HostId) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.is_being_written_by(host))
    }

    /// Whether a snapshot has been ordered, or has had slices written, within this time.
    pub fn has_moved_within(&self, cx: &Context, time: Duration) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.idle_for(cx) < time)
    }

    /// A host is getting on with a further copy of the snapshot, which counts as writing it.
    pub fn handle_copy_progress(&mut self, now: Time) {
        self.taking.iter_mut().for_each(|taking| taking.handle_copy_progress(now));
    }

    /// The workers that have long been asked to hash their states for the snapshot that is being taken.
    pub fn unanswering_workers(&self, cx: &Context) -> impl Iterator<Item = WorkerId> {
        let is_overdue = cx.since(self.began) >= STALL / 2 + time_to_hash(self.state_bytes);
        self.taking.iter().filter(move |_| is_overdue).flat_map(Taking::awaited_workers)
    }

    /// Whether no snapshot of the members is to be expected soon.
    pub fn is_failing(&self, cx: &Context) -> bool {
        let failure = self.taking.as_ref().and_then(|taking| taking.write_failure.as_ref());
        self.failures >= FAILING.0
            || failure.is_some_and(|failure| cx.since(failure.first) >= FAILING.1)
            || (sources::members(cx).is_empty() && !is_checking_stores(cx))
    }

    /// Whether steps must wait, since another would take room on the disks that the next snapshot needs.
    pub fn needs_remaining_room(&self, cx: &Context) -> bool {
        let room = match &self.taking {
            Some(taking) => {
                self.room_for_log.map(|room| room.saturating_sub(disk_room::logged_after(cx, taking.manifest.step)))
            }
            None => self.present_room(cx).filter(|_| lacks_newest(cx)),
        };
        room.is_some_and(|room| cx.job.step_bytes().unwrap_or(0) > room) && !self.is_failing(cx)
    }

    /// The room for further steps. A snapshot that doesn't fit may do so once the hosts have deleted what the last one replaced.
    fn present_room(&self, cx: &Context) -> Option<u64> {
        let may_grow = cx.since(self.ended) < TRIMMING && disk_room::free_bytes(cx).is_some();
        disk_room::room_for_log(cx).or(may_grow.then_some(0))
    }

    /// Orders the snapshot that steps wait for, once it fits.
    pub fn order_for_room(&mut self, cx: &mut Context) {
        if !self.is_taking() && disk_room::room_for_log(cx).is_some() {
            self.order(cx, Comparison::of(cx));
        }
    }

    pub fn needs_repair(&self, cx: &Context, protection: Protection) -> bool {
        (cx.job.commit.store.is_none() && protection.lacks_copies)
            // Silent members' copies count until they are removed, and nobody is removed while the rest wait for a commit.
            || (lone_disk::Wait::of(cx).is_some() && lacks_a_piece(cx, Counting::Heard))
            || cx.store_health.has_faults()
            || protection.is_log_too_long()
            || retention::needs_snapshot(cx)
            || self.missing.as_ref().is_some_and(|(_, at)| *at > self.ended + 10 * BREATHER)
    }

    /// A learner's download keeps failing, which a new snapshot may cure. After errors and silence that is tried once for
    /// each step, since the fault may be the learner's own, and snapshots of one step don't release each other.
    pub fn handle_missing(&mut self, cx: &Context, failure: &FetchFailure) {
        let is_lost = failure.shows_loss(|host| cx.fleet.is_heard(cx.now, host));
        if !failure.is_only_slow() && (is_lost || self.saved_for_learner != Some(cx.job.agreed)) {
            self.missing = Some((failure.what.clone(), cx.now));
        }
    }

    /// Called when a step is agreed, before it is announced, so that workers copy their slices while they compute.
    /// `protection` is as it was just before, if the entry changed no membership.
    pub fn consider(&mut self, cx: &mut Context, protection: Option<Protection>) {
        // The loops would be in their next flush before a pause was over.
        if self.has_ended_flushes && !self.is_taking() {
            return self.order_last(cx);
        }
        if self.is_taking() || cx.since(self.ended) < BREATHER {
            return;
        }
        let protection = protection.unwrap_or_else(|| Protection::of(cx));
        let logged = cx.job.commit.log_since_snapshot().map(|segment| segment.bytes());
        let bytes = logged.chain(cx.job.pending.iter().map(|step| step.bytes())).fold(0, u64::saturating_add);
        let age = cx.since(self.ended);
        let is_worth = bytes >= usual_log_bytes(self.state_bytes, cx.job.step_bytes().unwrap_or(0));
        let long = (age >= USUAL_AGE && is_worth)
            || age >= GREATEST_AGE
            || protection.log_description >= USUAL_LOG_DESCRIPTION
            || cx.job.commit.log_since_snapshot().count() >= USUAL_SEGMENTS;
        let is_put_off = cx.holds_lone_steps()
            && cx.job.commit.snapshot.as_ref().is_some_and(|it| cx.job.agreed.0.saturating_sub(it.step.0) < HELD_STEPS)
            && protection.log_description < HELD_LOG_DESCRIPTION;
        // One that was given up is still due.
        let long = long && !cx.job.has_unlogged_steps() && !is_put_off;
        if long || cx.job.commit.replays_format_4() || self.failures > 0 || self.needs_repair(cx, protection) {
            self.order_from_members(cx);
        }
    }

    /// Called before [`Self::consider`] while steps are committed by snapshot.
    pub fn order_next(&mut self, cx: &mut Context) {
        if cx.since(self.began) >= BREATHER {
            self.order_from_members(cx);
        }
    }

    /// Called in place of [`Self::consider`] for the members' last step. Its result is hashed and copied right after
    /// `apply`, so this doesn't wait for an older snapshot to end, nor for a pause after a failure.
    pub fn order_last(&mut self, cx: &mut Context) {
        if let Some(sources) = Sources::choose(cx, Comparison::Whole) {
            self.begin(cx, sources);
        }
    }

    /// Called when the membership changes between steps. If every member is new, they save the snapshot that their
    /// predecessors could not, before their own loops get the state. The hosts with the older data may be leaving.
    pub fn order_from_successors(&mut self, cx: &mut Context) {
        let are_all_new = cx.job.can_step() && cx.job.newcomers.len() == cx.job.membership.len();
        if are_all_new && self.failures > 0 && !self.is_taking() && lacks_newest(cx) {
            self.order_last(cx);
        }
    }

    /// Orders a snapshot of the newest step while no further step is coming, if the job has none.
    pub fn order_final(&mut self, cx: &mut Context) {
        self.gathering = sources::awaits_replays(cx).then(|| self.gathering.unwrap_or(cx.now));
        if lacks_newest(cx) && self.gathering.is_none_or(|since| cx.since(since) >= GATHERING) {
            self.order(cx, Comparison::Whole);
        }
    }

    /// Orders a snapshot of the newest step from members that have left their loops. No other member is asked.
    pub fn order_from_leavers(&mut self, cx: &mut Context, leavers: &BTreeSet<WorkerId>) {
        if let Some(sources) = Sources::of_leavers(cx, leavers) {
            self.begin(cx, sources);
        }
    }

    /// Orders a snapshot of the newest step, unless one is being taken or has just failed.
    pub fn order_from_members(&mut self, cx: &mut Context) {
        // After a failure or a learner's report, the copies that are left may be unreadable.
        if !self.is_taking() && self.failures == 0 && self.missing.is_none() && cx.job.overtaken().is_none() {
            self.recopying = recopying::remains(cx);
        }
        self.order(cx, if self.must_find_drift { Comparison::Whole } else { Comparison::of(cx) });
    }

    /// Orders a snapshot from workers outside the membership, if the members are gone and the disks that are left lack a piece.
    pub fn order_from_spares(&mut self, cx: &mut Context) {
        if self.may_order(cx)
            && sources::members(cx).is_empty()
            && let Some(sources) = Sources::of_last_copies(cx)
        {
            self.begin(cx, sources);
        }
    }

    /// No further step can be committed as things are. With a store that may only be because it isn't listed yet.
    pub fn order_repair(&mut self, cx: &mut Context, protection: Protection) {
        if cx.job.commit.store.is_none() || self.needs_repair(cx, protection) {
            self.order_from_members(cx);
        }
    }

    /// Orders snapshot 0, once there are enough workers for a first step.
    pub fn found(&mut self, cx: &mut Context) {
        let present: usize = cx.fleet.awake(cx.now).map(|(_, roster)| roster.alive.len()).sum();
        if self.may_order(cx)
            && present >= cx.job.min_members()
            && let Some((sources, bytes)) = Sources::of_founder(cx)
        {
            self.state_bytes = bytes;
            self.begin(cx, sources);
        }
    }

    fn may_order(&self, cx: &Context) -> bool {
        !self.is_taking() && cx.since(self.ended) >= BREATHER * self.failures.min(10)
    }

    fn order(&mut self, cx: &mut Context, comparison: Comparison) {
        if self.may_order(cx)
            && !is_checking_stores(cx)
            && let Some(mut sources) = Sources::choose(cx, comparison)
        {
            if self.interrupted.is_some() {
                sources.add_newcomers(cx);
            }
            self.begin(cx, sources);
        }
    }

    /// Begins a snapshot in place of any other, unless it would leave an overtaken step unsaved.
    fn begin(&mut self, cx: &mut Context, sources: Sources) {
        if cx.job.overtaken().is_some_and(|step| step != sources.step) {
            return;
        }
        self.cancel(cx);
        // A loop that has no step to compute gains nothing by going on.
        let hold = self.holds_loop || sources.comparison == Comparison::Whole;
        let since_last = cx.since(self.began);
        (self.began, self.room_for_log) = (cx.now, self.present_room(cx));
        let earlier = self.interrupted.take().filter(|it| it.is_resumable(cx) && it.suits(&sources));
        self.taking = Some(Taking::begin(cx, sources, self.state_bytes, hold, since_last, earlier));
        (self.was_unprovable, self.must_find_drift) = (false, false);
    }

    /// Messages on the host's old link may have been lost, in either direction.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.taking.iter_mut().for_each(|taking| taking.handle_reconnected(host));
    }

    pub fn handle_report(&mut self, cx: &mut Context, host: HostId, snapshot: u64, report: SnapshotReport) {
        if let Some(taking) = self.taking.as_mut().filter(|taking| taking.manifest.id == snapshot) {
            taking.handle_report(cx, host, report);
            self.next_review = cx.now;
        }
    }

    /// Returns whether the answer is about the snapshot that is being taken.
    pub fn handle_store(&mut self, cx: &mut Context, answered: &Answered) -> bool {
        let (StoreRequest::FindObjects(sought), Some(taking)) = (&answered.request, &mut self.taking) else {
            return false;
        };
        if sought.iter().any(|object| object.id != taking.manifest.id) {
            return false;
        }
        match &answered.answer {
            StoreAnswer::Objects(found) => taking.handle_found(cx, sought, found),
            _ => taking.handle_found(cx, sought, &Default::default()),
        }
        self.next_review = cx.now;
        true
    }

    /// `newest_hash` is what the members have said of the newest step's result, as far as the ledger lacks it.
    /// `is_held_back` says that steps can't be committed until there is a new snapshot.
    pub fn handle_tick(
        &mut self,
        cx: &mut Context,
        newest_hash: Option<u64>,
        reported: &mut dyn ReportedHashes,
        is_held_back: bool,
    ) {
        // One from before the job's snapshot can only become the reserve, and no longer once a newer reserve is back.
        let is_needless =
            |step| cx.job.commit.has_snapshot_after(step) && lone_disk::step_of_reserve_here(cx) >= Some(step);
        if self.saved().is_some_and(|saved| is_needless(saved.step)) {
            self.cancel(cx);
        }
        let Some(taking) = self.taking.as_mut().filter(|_| cx.now >= self.next_review) else { return };
        self.next_review = cx.now + REVIEW_EVERY;
        // A worker shows no progress while it applies or hashes, so the wait is doubled until a slow one gets there.
        let patience = STALL + ms(cx.job.typical_ms.into()) * 2 + time_to_hash(self.state_bytes);
        let patience = patience * (1 << self.unanswered.min(6));
        let unconfirmed = if newest_hash.is_none() { reported.unconfirmed(&cx.job) } else { None };
        let newest = NewestResult { hash: newest_hash, unconfirmed, comparison: Comparison::of(cx), is_held_back };
        let outcome = taking.advance(cx, newest, reported, patience);
        self.was_unprovable = outcome == Err(Failure::MayBeBorrowed);
        // Only workers that load the state again can follow a finding, and theirs may be the job's last copies.
        let is_second_chance_due = matches!(&outcome, Err(Failure::Drifted(finding))
            if is_held_back && !self.has_ended_flushes && taking.may_all_have_borrowed(finding));
        let is_unproved = self.was_unprovable || is_second_chance_due || outcome == Err(Failure::Unsettled);
        if is_held_back && (is_unproved || outcome == Err(Failure::Unanswered)) {
            self.has_ended_flushes = true;
            cx.send_to_all(ToHost::SnapshotFailed { is_unproved });
        }
        if matches!(outcome, Err(Failure::Other(_) | Failure::Unanswered)) {
            self.interrupted = taking.interrupted().filter(|it| it.is_resumable(cx));
            // A snapshot that gets on with every try is not failing.
            if self.interrupted.as_ref().is_some_and(|it| it.slices.has_ended_a_put()) {
                self.failures = 0;
            }
        }
        let why = match outcome {
            Ok(()) => return,
            Err(Failure::Refuted) if !self.holds_loop => {
                // The remedy is known, so earlier failures of other kinds don't lengthen the pause before the next try.
                (self.holds_loop, self.failures) = (true, 0);
                "its bytes are not that step's result. From now on the loop waits while the state is copied".into()
            }
            Err(Failure::Refuted) => {
                // The loop was held, so a member has drifted, perhaps in blocks that it has not been asked to hash.
                self.finding = Some(Finding::Disputed);
                self.must_find_drift = is_held_back;
                "its bytes are not that step's result".into()
            }
            Err(Failure::Drifted(_)) if is_second_chance_due => {
                "the loops have changed the state since that step".into()
            }
            Err(Failure::Drifted(finding)) => {
                self.finding = Some(finding);
                "not every worker has that step's result".into()
            }
            Err(Failure::MayBeBorrowed) => "the members that were to hash part of that step's result were lost, and \
                 the others' loops may have changed it since"
                .into(),
            Err(Failure::Unsettled) => "only the next step can prove it, and that step has not ended".into(),
            Err(Failure::NeedsWholeHashes) => {
                self.must_find_drift = true;
                "the members that were to hash part of that step's result were lost, so the others now hash all of it"
                    .into()
            }
            Err(Failure::Unanswered) => {
                self.unanswered += 1;
                format!("workers have not copied or hashed the state in {} s", patience.as_secs())
            }
            Err(Failure::Other(why)) => why,
        };
        self.give_up(cx, why);
    }

    pub fn give_up(&mut self, cx: &mut Context, why: String) {
        if let Some(step) = self.step() {
            cx.note(format!("gave up the snapshot of step {step}: {why}"));
            cx.lone_disk.handle_failed_snapshot(step);
            (self.ended, self.failures, self.last_failure) = (cx.now, self.failures + 1, Some(why));
        }
        self.cancel(cx);
    }

    /// Drops the snapshot that is being taken, without counting that as a failure.
    pub fn cancel(&mut self, cx: &mut Context) {
        self.taking.take().inspect(|taking| taking.end(cx));
        self.recopying = None;
    }

    /// The step of the snapshot that is being taken.
    pub fn step(&self) -> Option<Step> {
        self.taking.as_ref().map(|taking| &taking.manifest).or(self.recopying.as_deref()).map(|manifest| manifest.step)
    }

    /// Without this entry, the slices of a step that a takeover gives up would look like a sign that the ledger is behind.
    pub fn due_entry(&self, cx: &Context) -> Option<Body> {
        let Manifest { step, id, .. } = self.taking.as_ref()?.manifest;
        let is_due = cx.job.commit.store.is_none() && step > cx.job.commit.step.next();
        (is_due && !cx.job.opened.contains(&(step, id))).then_some(Body::SnapshotBegun(step, id))
    }

    /// The snapshot that is being taken, once it is saved and proved.
    pub fn saved(&self) -> Option<&Arc<Manifest>> {
        self.taking.as_ref().and_then(|taking| taking.saved.as_ref()).or(self.recopying.as_ref())
    }

    /// Whether the snapshot that is being taken waits for a second hash of its step's result.
    pub fn is_unconfirmed(&self) -> bool {
        self.taking.as_ref().is_some_and(|taking| taking.is_unconfirmed)
    }

    /// Whether a snapshot is saved and proved, and may be named by a record that commits the steps up to `step`.
    pub fn is_ready(&self, step: Step) -> bool {
        !self.is_withheld && !self.is_unconfirmed() && self.saved().is_some_and(|manifest| manifest.step <= step)
    }

    pub fn ready(&self, cx: &Context, step: Step) -> Option<NewSnapshot> {
        let manifest =
            self.saved().filter(|it| self.is_ready(step) && !cx.job.commit.has_snapshot_after(it.step))?.clone();
        // The next step may have been agreed since the snapshot was last looked at.
        let next = cx.job.step(manifest.step.next());
        if next.is_some_and(|next| next.state_hash != manifest.state_hash) {
            return None;
        }
        Some(NewSnapshot { keep_from: retention::keep_from(cx, &manifest), manifest })
    }

    /// The ledger names a new reserve. One that is older than the job's snapshot waits for no commit record.
    pub fn handle_reserved(&mut self, cx: &mut Context) {
        if self.saved().is_some_and(|saved| cx.job.commit.has_snapshot_after(saved.step)) {
            self.cancel(cx);
        }
    }

    /// The ledger's newest commit record names a new snapshot.
    pub fn handle_recorded(&mut self, cx: &mut Context) {
        // A handover has only named the same snapshot again, which settles no failure and no learner's report.
        if self.recopying.is_none() && cx.job.commit.snapshot_id() == cx.committed.snapshot_id() {
            return;
        }
        let recorded = cx.job.commit.snapshot.as_ref().map(|snapshot| snapshot.step);
        if self.taking_id() == cx.job.commit.snapshot_id() {
            let start_up = if cx.committed.snapshot.is_none() { START_UP } else { Duration::ZERO };
            self.first_try_took = (self.failures == 0).then(|| cx.since(self.began).saturating_sub(start_up));
        }
        // Another may have been ordered while the record was on its way. It is of use only if its step is later.
        if self.step() <= recorded {
            self.cancel(cx);
        }
        if self.missing.is_some() {
            self.saved_for_learner = recorded;
        }
        (self.ended, self.failures, self.unanswered) = (cx.now, 0, 0);
        (self.last_failure, self.missing, self.gathering) = (None, None, None);
        self.has_ended_flushes = false;
        self.interrupted.take_if(|it| !it.is_resumable(cx));
    }

    /// What the last snapshot's hashes have shown about the workers.
    pub fn take_finding(&mut self) -> Option<Finding> {
        self.finding.take()
    }

    pub fn handle_state_size(&mut self, bytes: u64) {
        self.state_bytes = bytes;
    }

    /// Takes the latest judgement of the hash that has proved the saved snapshot.
    pub fn handle_doubt(&mut self, is_withheld: bool, is_contested: bool) {
        (self.is_withheld, self.is_contested) = (is_withheld, is_contested);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steps_that_are_kept_from_before_a_snapshot_count_towards_the_log_of_twice_the_state() {
        let steps_between_snapshots = |state_bytes| usual_log_bytes(state_bytes, 300).div_ceil(300);
        assert_eq!([300, 600, 900, 3_000].map(steps_between_snapshots), [2, 3, 4, 18]);
    }
}
