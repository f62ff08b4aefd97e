//! Joining from a frozen state, which members copy for this host, in place of the saved snapshot and the log.
//!
//! A learner begins with the saved data, and that measures the link. The host asks the members if skipping the log would save
//! more than the two steps that a frozen state costs, or if there is no log. From then on it is passed every result.
//!
//! A copy of a member's state is no second opinion on it. So a worker loads the state after step N only once step N + 1 is
//! agreed with that very hash, when nothing can dispute it any more. It then replays that step itself.
//! After a kept step no other comes until its snapshot is saved, so there the hash in a committed record does the same.

use std::sync::Arc;
use std::time::Duration;

use super::relaying::FOLLOWER_STAYS;
use super::{Feed, Supply};
use crate::clock::ms;
use crate::host::{Action, Context, Wanted};
use crate::job_state::Dispute;
use crate::message::{FrozenUse, RelayList};
use crate::piece::{Location, ObjectName};
use crate::saved::Manifest;
use crate::transfer::{FetchFailure, Flow};
use crate::{Step, Time};

/// A log that is no longer than this is always replayed.
const SHORT_LOG_BYTES: u64 = 16 << 20;
/// While the job stands at a kept step, a download that takes longer than this may outlast the members.
const SLOW_DOWNLOAD_SECONDS: u64 = 3;
/// A worker asks for nothing while it seems silent, and its results must outlast that.
const WORKER_AWAY: Duration = ms(2_000);
/// The pause before the second request. It doubles with each further one, since the saved data gets no try meanwhile.
const FIRST_PAUSE: Duration = ms(250);
const LONGEST_PAUSE: Duration = ms(60_000);

#[derive(Clone, Debug, Default)]
pub struct FromMembers {
    stage: Stage,
    /// When a worker last had a use for the present stage, and the state that it goes on from.
    last_use: (Time, Step),
    requests: u32,
    /// How many of those were made since a worker last caught up.
    tries: u32,
    not_before: Time,
    is_preferred: bool,
}

#[derive(Clone, Debug, Default)]
enum Stage {
    #[default]
    Idle,
    Asking,
    Copying(Download),
    /// Workers have loaded it, and replay the results that have come since.
    Replaying,
}

#[derive(Clone, Debug)]
struct Download {
    manifest: Arc<Manifest>,
    began: Time,
    /// The count of fetched bytes then.
    start: u64,
    is_here: bool,
    is_loaded: bool,
}

impl FromMembers {
    fn download(&self) -> Option<&Download> {
        if let Stage::Copying(download) = &self.stage { Some(download) } else { None }
    }

    pub fn frozen_id(&self) -> Option<u64> {
        self.download().map(|it| it.manifest.id)
    }

    /// Whether the host must be passed the results.
    pub fn is_active(&self) -> bool {
        !matches!(self.stage, Stage::Idle)
    }

    pub fn usage(&self) -> Option<FrozenUse> {
        match &self.stage {
            Stage::Asking => Some(FrozenUse::Wanted(self.requests)),
            Stage::Copying(download) if !download.is_here => Some(FrozenUse::Reading(download.manifest.id)),
            _ => None,
        }
    }

    /// Whether the offer of a frozen state of this step, which a follower has had, may be on its way here.
    pub fn may_be_offered(&self, cx: &Context, step: Step) -> bool {
        matches!(self.stage, Stage::Asking) && cx.leader.is_some() && step.next() >= cx.job.agreed
    }

    pub fn bytes_left(&self, cx: &Context) -> Option<u64> {
        let download = self.download().filter(|it| !it.is_here)?;
        Some(download.manifest.bytes.saturating_sub(cx.activity.moved()[Flow::Fetch].saturating_sub(download.start)))
    }

    fn give_up(&mut self, now: Time) {
        self.end_request(now, Stage::Idle);
    }

    fn end_request(&mut self, now: Time, next: Stage) {
        self.stage = next;
        self.not_before = now + (FIRST_PAUSE * (1 << self.tries.saturating_sub(1).min(10))).min(LONGEST_PAUSE);
    }
}

impl Supply {
    pub fn prefer_frozen_states(&mut self) {
        self.from_members.is_preferred = true;
    }

    /// As [`Self::next_for`], for a worker that is no member. A member may be replaying to settle a dispute, and holds steps up.
    pub fn next_for_learner(&mut self, cx: &mut Context, state: Option<Step>, may_skip: bool) -> Option<Feed> {
        if let Some(manifest) = self.frozen_for(cx, state) {
            self.from_members.last_use = (cx.now, manifest.step);
            self.asked.insert(manifest.step);
            self.need_steps_after(cx, manifest.step);
            let is_here = self.from_members.download().is_some_and(|it| it.is_here);
            return (is_here && self.may_load(cx, &manifest)).then_some(Feed::Load(manifest));
        }
        let is_slow_at_kept_step = cx.job.stands_at_kept_step() && state.is_none() && self.is_download_slow(cx);
        if is_slow_at_kept_step || (self.is_job_moving(cx) && self.is_worth_asking(cx, state)) {
            let own = &mut self.from_members;
            // Another worker of this host goes on replaying for as long as it is a spare.
            let is_only_way = matches!(own.stage, Stage::Replaying) && cx.has_no_log();
            if (matches!(own.stage, Stage::Idle) || is_only_way) && cx.now >= own.not_before {
                (own.stage, own.requests, own.tries) = (Stage::Asking, own.requests.wrapping_add(1), own.tries + 1);
            }
            if matches!(own.stage, Stage::Asking) {
                own.last_use.0 = cx.now;
            }
            if cx.has_no_log() {
                return None;
            }
        }
        self.next_for(cx, state, may_skip)
    }

    /// A worker has been told to load this snapshot.
    pub fn handle_load(&mut self, manifest: &Manifest) {
        if let Stage::Copying(download) = &mut self.from_members.stage {
            download.is_loaded |= download.manifest.id == manifest.id;
        }
    }

    /// The frozen state that is being copied, if it is the shorter way for a worker with this state.
    fn frozen_for(&self, cx: &Context, state: Option<Step>) -> Option<Arc<Manifest>> {
        let manifest = &self.from_members.download()?.manifest;
        let is_shorter = |state: Step| {
            let log_bytes = manifest.step.0.saturating_sub(state.0).saturating_mul(cx.job.step_bytes().unwrap_or(0));
            let is_log_longer = log_bytes > manifest.bytes || self.from_members.is_preferred;
            state < manifest.step && !self.has_live_step_after(state) && (is_log_longer || !has_log_after(cx, state))
        };
        (self.may_be_proved(cx, manifest) && state.is_none_or(is_shorter)).then(|| manifest.clone())
    }

    /// It can't be once the step after it is forgotten, as for a worker that starts long after the others have loaded it.
    fn may_be_proved(&self, cx: &Context, frozen: &Manifest) -> bool {
        self.is_proved(cx, frozen).unwrap_or(cx.job.agreed <= frozen.step)
    }

    /// `None` until its step's result is beyond dispute.
    fn is_proved(&self, cx: &Context, frozen: &Manifest) -> Option<bool> {
        if let Some(next) = cx.job.step(frozen.step.next()).or(self.live.get(frozen.step.next())) {
            return Some(next.state_hash == frozen.state_hash);
        }
        let is_kept_step = frozen.attempt == cx.job.last_agreed && cx.committed.kept.wants(frozen.step);
        let saved = cx.committed.hash_after(frozen.step, frozen.attempt).filter(|_| is_kept_step)?;
        Some(saved == frozen.state_hash)
    }

    /// While there is a log, a host whose worker has an uncommitted step must be able to save that step.
    fn may_load(&self, cx: &Context, frozen: &Manifest) -> bool {
        let may_be_ahead = cx.has_no_log() && !cx.has_answered_inquiry;
        let last = if may_be_ahead { cx.released() } else { cx.committed.step };
        self.is_proved(cx, frozen) == Some(true) && frozen.step <= last
    }

    /// Whether further steps are to be expected without the help of any learner.
    pub(super) fn is_job_moving(&self, cx: &Context) -> bool {
        let job = &cx.job;
        let is_recent = cx.since(self.newest.1) < WORKER_AWAY + 3 * ms(job.typical_ms.into());
        let is_in_doubt = job.dispute != Dispute::None || job.wants_second_opinion();
        is_recent && job.can_step() && !job.finished && job.may_copy_from_members() && !is_in_doubt
    }

    /// Whether most of the saved snapshot has yet to come, and will be long in coming.
    fn is_download_slow(&self, cx: &Context) -> bool {
        let Some((progress, rate)) = self.image_progress(cx).zip(self.meter.bytes_per_s()) else { return false };
        progress.total - progress.done > progress.done.max(rate.saturating_mul(SLOW_DOWNLOAD_SECONDS))
    }

    fn is_worth_asking(&self, cx: &Context, state: Option<Step>) -> bool {
        let Some(snapshot) = &cx.committed.snapshot else { return false };
        if state.is_some_and(|it| it >= cx.released() || self.has_live_step_after(it)) {
            return false;
        }
        let way = match state.filter(|state| has_log_after(cx, *state)) {
            Some(state) => self.way_from(cx, state, 0),
            None if cx.has_no_log() || self.from_members.is_preferred => return true,
            None => match &self.image {
                Some((image, _)) => self.way_from(cx, image.step, self.image_bytes_left(cx).unwrap_or(0)),
                None => self.way_from(cx, snapshot.step, snapshot.bytes),
            },
        };
        let skipped = way.bytes_left.saturating_sub(snapshot.bytes);
        let in_two_steps = |spare: u64| spare.saturating_mul(2 * u64::from(cx.job.typical_ms)) / 1_000;
        let pays = way.spare_bytes_per_s().is_some_and(|spare| skipped > in_two_steps(spare).max(SHORT_LOG_BYTES));
        pays || (self.from_members.is_preferred && way.steps_behind > 3)
    }

    pub fn handle_offer(&mut self, cx: &mut Context, manifest: Arc<Manifest>, relays: RelayList) {
        if matches!(self.from_members.stage, Stage::Asking) {
            let start = cx.activity.moved()[Flow::Fetch];
            self.from_members.last_use = (cx.now, manifest.step);
            self.from_members.stage =
                Stage::Copying(Download { manifest, began: cx.now, start, is_here: false, is_loaded: false });
            self.relaying.list = relays;
            self.fetch_frozen(cx);
        }
    }

    fn fetch_frozen(&self, cx: &mut Context) {
        let Some(Download { manifest, .. }) = self.from_members.download() else { return };
        let pieces = manifest.locations().map(|it| Location { object: ObjectName::default(), ..it }).collect();
        let peers = cx.job.membership.hosts.iter().map(|crew| &crew.host);
        let peers = peers.filter(|host| manifest.replicas.iter().any(|it| it.contains(&host.id))).cloned().collect();
        let (what, relays) = (Wanted::Snapshot(manifest.clone()), self.relaying.list.clone());
        cx.out.push_back(Action::Fetch { what, pieces, peers, relays });
    }

    /// A failure shows no loss, so the leader is not told of it.
    pub(super) fn handle_frozen_fetched(&mut self, cx: &mut Context, outcome: Result<(), FetchFailure>) {
        match (&mut self.from_members.stage, outcome) {
            (Stage::Copying(download), Ok(())) => download.is_here = true,
            (_, Err(failure)) if failure.has_progressed => self.fetch_frozen(cx),
            _ => self.from_members.give_up(cx.now),
        }
    }

    /// Ends a pass over the workers, of which the last goes on from `oldest`. Returns the step after which results are kept.
    pub(super) fn end_pass_from_members(&mut self, cx: &Context, oldest: Option<Step>, starting: bool) -> Step {
        let is_behind = oldest.is_some_and(|oldest| oldest < cx.released());
        let is_unused = cx.since(self.from_members.last_use.0) >= WORKER_AWAY;
        match &self.from_members.stage {
            Stage::Idle if oldest.is_some() && !is_behind => self.from_members.tries = 0,
            Stage::Idle => {}
            Stage::Asking if is_unused => self.from_members.give_up(cx.now),
            // The offer may come two steps after its own.
            Stage::Asking => self.from_members.last_use.1 = Step(cx.job.agreed.0.saturating_sub(4)),
            Stage::Copying(Download { manifest, began, is_loaded: true, .. }) => {
                let has_followers = cx.since(*began) < FOLLOWER_STAYS || self.relaying.is_asked_for(manifest.id);
                let has_workers =
                    self.from_members.last_use.0 == cx.now || (starting && self.has_live_step_after(manifest.step));
                if !has_followers && !has_workers {
                    self.from_members.last_use = (cx.now, oldest.unwrap_or(manifest.step));
                    self.from_members.end_request(cx.now, Stage::Replaying);
                }
            }
            Stage::Copying(Download { manifest, .. }) => {
                let may_come =
                    (self.is_job_moving(cx) || cx.job.stands_at_kept_step()) && self.may_be_proved(cx, manifest);
                if is_unused || cx.job.finished || !(may_come || self.may_load(cx, manifest)) {
                    self.from_members.give_up(cx.now);
                }
            }
            Stage::Replaying => match oldest {
                Some(_) if !is_behind => self.from_members.stage = Stage::Idle,
                Some(oldest) if self.has_live_step_after(oldest) => self.from_members.last_use = (cx.now, oldest),
                None if !is_unused => {}
                Some(_) | None => self.from_members.give_up(cx.now),
            },
        }
        let own = self.from_members.is_active().then_some(self.from_members.last_use.1);
        own.into_iter().chain(oldest).min().unwrap_or(cx.released())
    }

    /// Drops a frozen state of a step that a new leader has given up.
    pub(super) fn keep_frozen_if(&mut self, is_shared: impl Fn(Step) -> bool) {
        if self.from_members.download().is_some_and(|it| !is_shared(it.manifest.step.next())) {
            self.from_members.stage = Stage::Idle;
        }
    }
}

fn has_log_after(cx: &Context, state: Step) -> bool {
    (state > cx.committed.step || cx.committed.replays_from(state)) && !cx.job.has_dropped_results(state.next())
}
