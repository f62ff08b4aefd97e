//! What learners catch up from: a snapshot and steps of the log, fetched once for the whole host.

mod from_members;
mod progress;
mod relaying;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::from_members::FromMembers;
use self::relaying::Relaying;
use super::live::{LiveSteps, PASSING};
use crate::budget::Sizes;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::held_log::HeldLog;
use crate::host::{Action, Context, Keep, Wanted};
use crate::job_state::JobState;
use crate::lineage::Shared;
use crate::membership::HostInfo;
use crate::message::{JoinRequests, RelayList, ToLeader};
use crate::piece::{Location, Replicas};
use crate::saved::{AgreedStep, Manifest};
use crate::transfer::{CatchingUp, FetchFailure, Flow, Progress, RateMeter};
use crate::{AttemptId, Step, Time};

/// A worker this many steps behind a snapshot loads it instead of replaying, unless it is gaining on the job.
pub const WORTH_LOADING: u64 = 32;
/// The pause after an unsaved step was not found. It grows while members are asked in vain.
const LOOK_AGAIN: Duration = ms(2);
/// A step that no worker here may apply yet is fetched once it has waited this long for its commit.
const STALLED: Duration = ms(1_000);
/// How many members are asked for a step that is not saved.
const ASKED_MEMBERS: usize = 3;
/// After this many requests in vain, hosts outside the membership are asked too.
const MISSES_AT_MEMBERS: u32 = 8;
/// After this many, those have been asked several times as well, and the step is taken to be in nobody's memory.
const MISSES_EVERYWHERE: u32 = 8 * MISSES_AT_MEMBERS;
/// After this many failed fetches, hosts that are not a piece's replica hosts are asked too.
const ASK_EVERYONE_AFTER: u32 = 2;

/// How many steps are fetched, and handed to a worker, ahead of what it has applied. Large steps cost memory.
pub fn usual_depth(job: &JobState) -> u64 {
    if job.step_bytes().is_some_and(|bytes| bytes > 64 << 20) { 1 } else { 6 }
}

/// The same, within `--memory`. A worker may hold that many steps while as many more are fetched for it.
pub fn depth(cx: &Context) -> u64 {
    let Sizes { step, workers, .. } = cx.sizes();
    let affordable = cx.extra_memory() / 2 / workers / step.unwrap_or(0).max(1);
    usual_depth(&cx.job).min(1 + affordable)
}

/// What a worker should be given next.
pub enum Feed {
    Load(Arc<Manifest>),
    Apply(Arc<AgreedStep>),
}

/// Steps that stay in memory once they are here, together with the snapshot, whether or not a worker asks for them.
#[derive(Clone, Copy, Debug)]
pub struct Pinned {
    pub after: Step,
    pub last: Step,
}

#[derive(Clone, Debug, Default)]
pub struct Supply {
    /// Each with whether it has arrived.
    steps: BTreeMap<Step, (Arc<AgreedStep>, bool)>,
    image: Option<(Arc<Manifest>, bool)>,
    /// Why the download of that image has stopped, until it is resumed. Its buffer keeps the slices that have arrived.
    image_failure: Option<FetchFailure>,
    /// The count of fetched bytes when it began.
    image_start: u64,
    /// The steps whose downloads have failed. Their buffers keep the shards that have arrived.
    interrupted: BTreeMap<Step, AttemptId>,
    /// What was asked for in this pass over the workers: the states to go on from, and whether any needs the image.
    asked: BTreeSet<Step>,
    image_needed: bool,
    /// The states of workers that try a snapshot since the log has a gap. What has arrived of their steps is kept: to
    /// download it again after each failure would count as progress, for ever.
    blocked: BTreeSet<Step>,
    pinned: Option<Pinned>,
    prefetched: bool,
    /// Steps that could not be fetched, which a snapshot may get a worker past.
    gaps: BTreeSet<Step>,
    /// Steps that are looked for only in memory, since they are not saved yet; and when to look again after a miss.
    unsaved: BTreeSet<Step>,
    look_again_at: Time,
    /// How many requests to members have failed since a fetch last succeeded.
    misses: u32,
    /// The newest agreed step, and when this host heard of it.
    newest: (AttemptId, Time),
    /// Counts the requests to members, so that each goes to others.
    turn: usize,
    tries: u32,
    retry_at: Time,
    directory: Vec<HostInfo>,
    kept: Keep,
    /// When a worker was last loading or applying, or nothing was asked for.
    progressed: Time,
    /// The oldest state that the leader is asked to keep the log for.
    pub lease: Option<Step>,
    older_log: HeldLog,
    live: LiveSteps,
    from_members: FromMembers,
    relaying: Relaying,
    /// All bytes that members have passed on to this host.
    passed_bytes: u64,
    meter: RateMeter,
    pub catching_up: Option<CatchingUp>,
}

impl Supply {
    /// This host took part in the step, and has its results.
    pub fn hold(&mut self, commit: Arc<AgreedStep>) {
        self.live.hold(commit.clone());
        self.steps.insert(commit.step, (commit, true));
    }

    /// A shard has been passed on to this host. Returns whether that completes an agreed step.
    pub fn handle_passed(&mut self, now: Time, attempt: AttemptId, bytes: u64) -> bool {
        self.passed_bytes = self.passed_bytes.wrapping_add(bytes);
        self.live.handle_passed(now, attempt, bytes)
    }

    /// The attempts of the steps after `committed` whose results are here.
    pub fn held(&self, committed: Step) -> impl Iterator<Item = AttemptId> {
        self.steps.range(committed.next()..).filter(|(_, (_, here))| *here).map(|(_, (step, _))| step.attempt)
    }

    /// The attempt of the last step after `committed` that is here with all before it.
    pub fn newest_held(&self, committed: Step) -> Option<AttemptId> {
        let steps =
            (committed.next().0..=u64::MAX).map_while(|step| self.steps.get(&Step(step)).filter(|(_, here)| *here));
        steps.last().map(|(step, _)| step.attempt)
    }

    /// Whether fetches keep failing, although every host has been asked. `tries` falls only slowly once a fault has ended, so
    /// something that has failed must still be missing.
    pub fn is_failing(&self) -> bool {
        let lacks_image = self.image.as_ref().is_some_and(|(_, here)| !here);
        self.tries > ASK_EVERYONE_AFTER && (lacks_image || !self.interrupted.is_empty())
    }

    /// Whether a worker with the state after `state` is behind, and can get its next step from nowhere.
    pub fn strands(&self, cx: &Context, state: Option<Step>) -> bool {
        state < Some(cx.released())
            && (self.is_failing() || state.is_some_and(|it| self.is_out_of_reach(cx, it.next())))
    }

    /// Whether this step can't be had while the newest commit record, which covers it, waits for its witnesses. No download
    /// fails meanwhile: the step is sought only in memory, and not at all if that record's snapshot has released it.
    fn is_out_of_reach(&self, cx: &Context, step: Step) -> bool {
        let awaits_commit = cx.committed.step < step && step <= cx.job.commit.step;
        let is_here = self.steps.get(&step).is_some_and(|(_, here)| *here);
        let is_lost = cx.job.step(step).is_none() || self.misses >= MISSES_EVERYWHERE;
        cx.job.commit.store.is_none() && awaits_commit && !is_here && is_lost && self.has_job_stalled(cx)
    }

    fn has_job_stalled(&self, cx: &Context) -> bool {
        self.newest.0 == cx.job.last_agreed && cx.since(self.newest.1) >= STALLED
    }

    /// Lets go of whatever a new leader's history doesn't share with the last one's.
    pub fn keep_shared(&mut self, shared: Shared) {
        if self.older_log.segments().last().is_some_and(|newest| !shared.includes(Some(newest.last))) {
            self.older_log = HeldLog::default();
        }
        self.keep_frozen_if(|step| shared.includes(Some(step)));
        self.live.retain(|step| shared.includes(Some(step)));
        self.steps.retain(|step, _| shared.includes(Some(*step)));
        self.interrupted.retain(|step, _| shared.includes(Some(*step)));
        self.gaps.retain(|step| shared.includes(Some(*step)));
        self.image.take_if(|(manifest, _)| !shared.includes(Some(manifest.step)));
    }

    /// The committed record has taken the place of `before`.
    pub fn handle_committed(&mut self, cx: &Context, before: &CommitRecord) {
        self.older_log.follow(before, &cx.committed, self.lease);
    }

    /// A committed step that can still be fetched from the log.
    fn logged<'a>(&'a self, cx: &'a Context, step: Step) -> Option<&'a Arc<AgreedStep>> {
        cx.committed.logged(step).or_else(|| self.older_log.step(step))
    }

    fn replays_from(&self, cx: &Context, state: Step) -> bool {
        state == cx.committed.step || self.logged(cx, state.next()).is_some()
    }

    /// Fetches what a worker with the state after `state` needs, and returns the first of it that is here.
    pub fn next(&mut self, cx: &mut Context, state: Option<Step>) -> Option<Feed> {
        self.next_for(cx, state, true)
    }

    /// The same. Unless the worker `may_skip` steps, it loads a snapshot only if the log can't take it further.
    pub fn next_for(&mut self, cx: &mut Context, state: Option<Step>, may_skip: bool) -> Option<Feed> {
        let newest = cx.committed.snapshot.clone()?;
        if state.is_some_and(|state| self.is_dropped(cx, state.next())) {
            return None;
        }
        let replays = state.filter(|&state| {
            let shortcut = cx.job.finished
                || self.has_gap(state, newest.step)
                || (may_skip && newest.step.0.saturating_sub(state.0) > WORTH_LOADING);
            let has_next = state > cx.committed.step || self.replays_from(cx, state) || self.has_live_step_after(state);
            has_next && !(shortcut && newest.step > state)
        });
        let from = replays.unwrap_or_else(|| self.need_image(cx, &newest, state));
        self.asked.insert(from);
        self.blocked.extend(state.filter(|state| replays.is_none() && self.has_gap(*state, newest.step)));
        let released = cx.released();
        self.need_steps_after(cx, from);
        match replays {
            Some(state) if state >= released => None,
            // A starting leader may give up a step that arrived after this host told it what it holds.
            Some(state) if state >= cx.committed.step && cx.has_answered_inquiry => None,
            Some(state) => {
                self.steps.get(&state.next()).filter(|(_, here)| *here).map(|(commit, _)| Feed::Apply(commit.clone()))
            }
            // Always forwards, or a record whose log doesn't follow its snapshot would have it loaded for ever.
            None => {
                let image = self.image.as_ref().filter(|(manifest, here)| *here && Some(manifest.step) > state);
                image.map(|(manifest, _)| Feed::Load(manifest.clone()))
            }
        }
    }

    fn need_steps_after(&mut self, cx: &mut Context, from: Step) {
        let released = cx.released();
        for step in (1..=depth(cx)).map(|ahead| Step(from.0.saturating_add(ahead))) {
            let known = if step <= cx.committed.step { self.logged(cx, step) } else { cx.job.step(step) };
            let Some(known) = known.or(self.live.get(step)).filter(|_| step <= released).cloned() else { break };
            if self.is_dropped(cx, step) {
                break;
            }
            self.need_step(cx, known);
        }
    }

    /// Whether the members have dropped this step's results, and they are not here either. Only a later state gets a worker past it.
    fn is_dropped(&self, cx: &Context, step: Step) -> bool {
        let is_here = || self.steps.get(&step).is_some_and(|(_, here)| *here);
        let is_coming = || self.live.get(step).is_some() && self.misses < MISSES_AT_MEMBERS;
        cx.job.has_dropped_results(step) && (cx.job.must_replay() || !(is_here() || is_coming()))
    }

    /// Whether the step after this state has come from the members, or is coming, as far as is known.
    pub fn has_live_step_after(&self, state: Step) -> bool {
        self.live.get(state.next()).is_some() && self.misses < MISSES_AT_MEMBERS
    }

    /// Whether the host needs the results as they are made, however far its workers are behind.
    pub fn needs_live_steps(&self) -> bool {
        self.from_members.is_active()
    }

    pub fn join_requests(&self) -> JoinRequests {
        JoinRequests { relays: self.relaying.request(), frozen: self.from_members.usage() }
    }

    /// Fetches the step after `state` if its commit is long in coming, so that this host could save it.
    pub fn fetch_unsaved(&mut self, cx: &mut Context, state: Step) {
        let is_stalled = self.has_job_stalled(cx);
        if let Some(step) = cx.job.step(state.next()).filter(|_| is_stalled).cloned() {
            self.need_step(cx, step);
        }
    }

    fn need_step(&mut self, cx: &mut Context, step: Arc<AgreedStep>) {
        let awaits_relays = self.relaying.request().is_some() && step.step <= cx.committed.step;
        if awaits_relays || self.live.is_arriving(cx, step.step) {
            return;
        }
        let is_saved = step.step <= cx.committed.step && self.logged(cx, step.step).is_some();
        // Only a step that has failed waits. Another worker may be replaying the part of the log that is there.
        let has_just_failed = self.interrupted.contains_key(&step.step) && cx.now < self.retry_at;
        if self.steps.contains_key(&step.step) || if is_saved { has_just_failed } else { cx.now < self.look_again_at } {
            return;
        }
        self.steps.insert(step.step, (step.clone(), false));
        if is_saved {
            self.unsaved.remove(&step.step);
            return self.fetch(cx, Wanted::Step(step));
        }
        self.unsaved.insert(step.step);
        let (mut pieces, mut peers) = (Vec::new(), Vec::new());
        if self.is_overdue(cx, &step) {
            peers = self.likely_holders(cx);
            let replicas: Replicas = peers.iter().map(|peer| peer.id).collect();
            pieces.extend(step.shards().map(|shard| Location::in_memory(shard.key, shard.len, replicas.clone())));
        }
        cx.out.push_back(Action::Fetch { what: Wanted::Step(step), pieces, peers, relays: RelayList::default() });
    }

    /// A few of the members' hosts. If there is no other, or they don't help, also those that the leader has named.
    fn likely_holders(&mut self, cx: &Context) -> Vec<HostInfo> {
        let is_other = |host: &&HostInfo| host.id != cx.id();
        let mut hosts: Vec<_> = cx.job.membership.hosts.iter().map(|crew| &crew.host).filter(is_other).collect();
        if hosts.is_empty() || self.misses >= MISSES_AT_MEMBERS {
            hosts.extend(self.directory.iter().filter(is_other));
        }
        self.turn += 1;
        let first = (self.turn + cx.id().disk as usize) % hosts.len().max(1);
        hosts.rotate_left(first);
        hosts.into_iter().take(ASKED_MEMBERS).cloned().collect()
    }

    /// Whether every shard of an unsaved step that was passed on to this host should have arrived by now.
    fn is_overdue(&self, cx: &Context, step: &AgreedStep) -> bool {
        step.step < cx.job.agreed || (self.newest.0 == step.attempt && cx.since(self.newest.1) >= PASSING)
    }

    /// An attempt has begun.
    pub fn follow_record(&mut self, cx: &Context) {
        self.live.follow_record(cx);
        if self.newest.0 != cx.job.last_agreed {
            self.newest = (cx.job.last_agreed, cx.now);
        }
    }

    /// Returns the step of the snapshot that will be loaded. One that is on its way is seen through while it serves.
    fn need_image(&mut self, cx: &mut Context, newest: &Arc<Manifest>, state: Option<Step>) -> Step {
        self.image_needed = true;
        let serves = |held: &Manifest| {
            let useful =
                Some(held.step) > state && self.replays_from(cx, held.step) && !self.has_gap(held.step, newest.step);
            held.id == newest.id || (useful && !cx.job.finished)
        };
        // A snapshot that can't be read may have been replaced for that very reason.
        let is_unreadable = self.image_failure.as_ref().is_some_and(|failure| !failure.is_only_slow());
        let held = self.image.as_ref().map(|(held, _)| held.clone());
        match held.filter(|held| serves(held) && (held.id == newest.id || !is_unreadable)) {
            Some(held) if cx.now >= self.retry_at && self.image_failure.is_some() => {
                self.image_failure = None;
                // The newest record may name further copies of the same snapshot.
                self.fetch(cx, Wanted::Snapshot(if held.id == newest.id { newest.clone() } else { held }));
            }
            Some(_) => {}
            None => {
                self.image = (cx.now >= self.retry_at).then(|| (newest.clone(), false));
                (self.image_failure, self.image_start) = (None, cx.activity.moved()[Flow::Fetch]);
                if self.image.is_some() {
                    self.relaying.prepare_download();
                }
            }
        }
        self.begin_image_if_due(cx);
        self.image.as_ref().map_or(newest.step, |(held, _)| held.step)
    }

    /// The id of the snapshot that the leader is asked to keep.
    pub fn reads_snapshot(&self) -> Option<u64> {
        self.lease.and(self.image.as_ref()).filter(|(_, here)| !here).map(|(manifest, _)| manifest.id)
    }

    /// How far the download of a snapshot has got, if there is one. The first steps of the log count towards it too.
    pub fn image_progress(&self, cx: &Context) -> Option<Progress> {
        let (manifest, _) = self.image.as_ref().filter(|(_, here)| !here)?;
        let done = cx.activity.moved()[Flow::Fetch].saturating_sub(self.image_start);
        Some(Progress { done: done.min(manifest.bytes), total: manifest.bytes })
    }

    fn image_bytes_left(&self, cx: &Context) -> Option<u64> {
        self.image_progress(cx).map(|it| it.total - it.done)
    }

    /// Whether a replay from the state after `from` to that after `to` would need a step that could not be fetched.
    fn has_gap(&self, from: Step, to: Step) -> bool {
        self.gaps.range(from.next()..).next().is_some_and(|gap| *gap <= to)
    }

    fn fetch(&self, cx: &mut Context, what: Wanted) {
        let members = cx.job.membership.hosts.iter().map(|crew| &crew.host);
        let peers: Vec<HostInfo> = members.chain(&self.directory).cloned().collect();
        let mut pieces: Vec<Location> = match &what {
            Wanted::Snapshot(manifest) => manifest.locations().collect(),
            Wanted::Step(wanted) => {
                let segment = cx.committed.segment_of(wanted.step).or_else(|| self.older_log.segment_of(wanted.step));
                let all = segment.into_iter().flat_map(|segment| segment.locations());
                all.filter(|location| location.key.step == wanted.step).collect()
            }
        };
        // A host whose write was given to another may have finished it all the same, and `instep recover` counts that.
        if self.tries >= ASK_EVERYONE_AFTER {
            for location in &mut pieces {
                let others = self.directory.iter().map(|host| host.id).filter(|host| !location.replicas.contains(host));
                location.replicas.extend(others.collect::<Vec<_>>());
            }
        }
        cx.out.push_back(Action::Fetch { what, pieces, peers, relays: self.relaying.list.clone() });
    }

    /// Bounds the results that come as they are made.
    pub fn limit_results_to(&mut self, bytes: Option<u64>) {
        self.live.most_bytes = bytes;
    }

    /// Replaces what was pinned before.
    pub fn pin(&mut self, pinned: Option<Pinned>) {
        self.pinned = pinned;
    }

    /// A worker is loading or applying what it was given, which keeps the lease as a download does.
    pub fn note_progress(&mut self, now: Time) {
        self.progressed = now;
    }

    /// Whether downloads have been failing, and a worker is still behind.
    fn is_retrying(&self, cx: &Context) -> bool {
        self.tries > 0 && self.asked.first().is_some_and(|oldest| *oldest < cx.committed.step)
    }

    /// Ends a pass over the workers, and lets go of what none asked for. Workers that are still starting will want
    /// the image, so it is fetched for them once, and kept. The last one is fetched in any case, since its keepers
    /// are about to go.
    pub fn end_pass(&mut self, cx: &mut Context, starting: bool) {
        let last = cx.job.finished;
        let will_copy_from_members = cx.job.has_unlogged_steps() && self.is_job_moving(cx);
        let prefetches = starting && self.from_members.frozen_id().is_none() && !will_copy_from_members;
        if prefetches && (self.image.is_some() || !self.prefetched || last) && cx.committed.snapshot.is_some() {
            self.prefetched = true;
            // An image that has arrived and been replaced would hold the log, although no worker is there to apply it.
            let is_replaced = |held: &Manifest| cx.committed.snapshot.as_ref().is_some_and(|it| it.step > held.step);
            let stale = self.image.as_ref().is_some_and(|(held, here)| {
                !self.replays_from(cx, held.step) || (*here && self.asked.is_empty() && is_replaced(held))
            });
            if !stale || last {
                self.next(cx, None);
            }
        }
        // While the log is tried in place of a snapshot that has failed, the slices that have arrived are kept, and so are
        // the steps that follow it.
        let may_be_resumed = self.image_failure.is_some() && self.is_retrying(cx);
        let is_pinned = self.pinned.is_some() && self.image.as_ref().is_some_and(|(_, here)| *here);
        let is_behind = self.asked.first().is_some_and(|oldest| *oldest < cx.committed.step);
        self.relaying.end_pass(cx, self.image_needed, is_behind || self.from_members.is_active());
        let is_relayed = self.image.as_ref().is_some_and(|(image, here)| *here && self.relaying.keeps_image(cx, image));
        let is_for_workers = std::mem::take(&mut self.image_needed) || may_be_resumed || is_pinned;
        if !is_for_workers && !is_relayed {
            self.image = None;
        }
        let mut asked = std::mem::take(&mut self.asked);
        let oldest = asked.first().copied();
        let last_unneeded = self.end_pass_from_members(cx, oldest, starting);
        self.live.trim(cx, last_unneeded);
        if cx.job.must_replay() {
            self.live.retain(|step| !cx.job.is_unlogged(step));
        }
        self.measure(cx, oldest);
        let wanted =
            oldest.filter(|oldest| *oldest < cx.committed.step || self.image.as_ref().is_some_and(|(_, here)| !here));
        if wanted.is_none() {
            self.progressed = cx.now;
        }
        self.lease = wanted.filter(|_| !cx.activity.has_stalled(Flow::Fetch, self.progressed, cx.now));
        asked.append(&mut self.blocked);
        let image = self.image.as_ref().map(|(manifest, _)| &**manifest);
        asked.extend(image.filter(|_| is_for_workers).map(|manifest| manifest.step));
        let reach = if cx.budget.memory.is_some() { depth(cx) } else { 2 * depth(cx) };
        let pinned = self.pinned;
        // Every worker keeps its own window. One that lost it to a slower worker would ask again in every pass.
        let is_wanted = |step: &Step| {
            let nearest = asked.range(..*step).next_back();
            if cx.job.has_dropped_results(*step) {
                return nearest.is_some_and(|from| step.0 <= from.0 + reach) && !cx.job.must_replay();
            }
            let is_asked = nearest.is_some_and(|from| step.0 <= from.0 + reach || step.0 + reach > cx.committed.step.0);
            let is_asked = is_asked || self.relaying.keeps_step(cx, image, *step);
            // The leader may have any host save a step that is not committed yet.
            is_asked || *step > cx.committed.step || pinned.is_some_and(|it| it.after < *step && *step <= it.last)
        };
        self.steps.retain(|step, _| is_wanted(step));
        self.interrupted.retain(|step, _| is_wanted(step));
        self.unsaved.retain(|step| self.steps.contains_key(step));
        // A host that only follows the attempts has been sent the shards of steps that it may not apply yet.
        let uncommitted = (cx.committed.step.0..cx.job.agreed.0).rev();
        let uncommitted = uncommitted.map_while(|before| cx.job.step(Step(before + 1)));
        let held_after = cx.job.results_held_after();
        let uncommitted = uncommitted.filter(|step| !step.is_unlogged || step.step > held_after);
        let attempts = self.steps.values().map(|(step, _)| step).chain(uncommitted).map(|step| step.attempt);
        let attempts = attempts.chain(self.live.attempts());
        let keep = Keep {
            attempts: attempts.chain(self.interrupted.values().copied()).collect::<BTreeSet<_>>().into_iter().collect(),
            open: cx.job.attempt,
            frozen: self.from_members.frozen_id(),
            snapshot: self.image.as_ref().map(|(manifest, _)| manifest.id),
        };
        if keep != self.kept {
            self.kept = keep.clone();
            cx.out.push_back(Action::Keep(keep));
        }
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, what: &Wanted, outcome: Result<(), FetchFailure>) {
        if matches!(what, Wanted::Snapshot(manifest) if Some(manifest.id) == self.from_members.frozen_id()) {
            return self.handle_frozen_fetched(cx, outcome);
        }
        let here = match what {
            Wanted::Step(commit) => self
                .steps
                .get_mut(&commit.step)
                .filter(|(held, _)| held.attempt == commit.attempt)
                .map(|held| &mut held.1),
            Wanted::Snapshot(manifest) => {
                self.image.as_mut().filter(|(held, _)| held.id == manifest.id).map(|held| &mut held.1)
            }
        };
        let Some(here) = here.filter(|here| !**here) else { return };
        let was_unsaved = matches!(what, Wanted::Step(step) if self.unsaved.remove(&step.step));
        let Err(failure) = outcome else {
            *here = true;
            self.misses = 0;
            if let Wanted::Step(commit) = what {
                self.gaps.remove(&commit.step);
                self.interrupted.remove(&commit.step);
            }
            self.gaps.retain(|gap| *gap > cx.committed.keep_from || self.older_log.step(*gap).is_some());
            if cx.now >= self.retry_at && (self.gaps.is_empty() || matches!(what, Wanted::Snapshot(_))) {
                self.tries /= 2;
            }
            return;
        };
        match what {
            Wanted::Step(commit) if was_unsaved => {
                self.steps.remove(&commit.step);
                if self.is_overdue(cx, commit) {
                    self.misses += 1;
                    // The hosts that have the step may have left the membership. The answer names all hosts.
                    if self.misses.is_multiple_of(MISSES_AT_MEMBERS) {
                        cx.send(ToLeader::Missing { failure, tries: 0 });
                    }
                }
                self.look_again_at = cx.now + (LOOK_AGAIN * self.misses.clamp(1, 100)).min(PASSING);
                return;
            }
            Wanted::Step(commit) => {
                self.steps.remove(&commit.step);
                self.interrupted.insert(commit.step, commit.attempt);
                if !failure.is_only_slow() {
                    self.gaps.insert(commit.step);
                }
            }
            Wanted::Snapshot(_) => {
                // The log gets another try, since it may be back first.
                if !failure.is_only_slow() {
                    self.gaps.clear();
                }
                self.image_failure = Some(failure.clone());
            }
        }
        if cx.now >= self.retry_at {
            self.tries += 1;
            self.retry_at = cx.now + ms(100) * self.tries.min(5);
            cx.send(ToLeader::Missing { failure, tries: self.tries });
        }
    }

    pub fn handle_directory(&mut self, now: Time, hosts: Vec<HostInfo>) {
        if hosts != self.directory {
            (self.directory, self.retry_at) = (hosts, now);
        }
    }
}

#[cfg(test)]
mod tests;
