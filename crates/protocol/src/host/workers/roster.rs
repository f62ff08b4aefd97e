//! The roster: what the leader is told of the host's workers.

use std::time::Duration;

use super::{SILENT, Worker};
use crate::clock::ms;
use crate::host::Host;
use crate::host::learning::supply;
use crate::host::persist::whole_copy::{self, WholeCopy};
use crate::membership::Member;
use crate::message::{Exempt, Rest, Roster};
use crate::rollout::Version;
use crate::{Serial, Step, WorkerId};

/// How long workers that have caught up wait for their host's others, so that they join in one epoch.
const GATHERING: Duration = ms(2_000);

/// How long a worker that has changed the state may take to exit, after which the launcher ends the host's run.
const CHANGED_STATE_HOLD: Duration = ms(10_000);

impl Host {
    /// The worker with `LOCAL_RANK` 0 is about to be started as this launch. A program that comes from DDP reads its
    /// checkpoint only there, so no other launched worker may give a new job its first state, however long that takes.
    pub fn handle_first_slot(&mut self, launch: u32) {
        self.first_slot = Some(launch);
    }

    /// Whether a new job could take its first state from this worker.
    pub(super) fn may_found(&self, worker: &Worker) -> bool {
        let is_other_slot = self.first_slot.zip(worker.introduction.launch).is_some_and(|(first, own)| own != first);
        worker.sent.is_none() && !is_other_slot
    }

    /// A worker is dropping out with an error that says that its loop changed the state. A spare has not run that part
    /// of the loop, and would train on without the change, so none is offered for a while. `is_program_wrong`: the
    /// other members may not go on either.
    pub fn handle_changed_state(&mut self, serial: Serial, is_program_wrong: bool) {
        let (record, worker) = (&self.cx.job, WorkerId { host: self.cx.id(), serial });
        let took_last_step = record.membership.contains(worker) && !record.newcomers.contains(&worker);
        self.changed_state_at = Some(self.cx.now);
        if took_last_step || self.workers.get(&serial).is_some_and(|it| it.computed == Some(record.last_agreed)) {
            self.changed_state_after = Some(record.last_agreed);
            self.wrong_program_after = is_program_wrong.then_some(record.last_agreed).or(self.wrong_program_after);
        }
    }

    /// The operator says that this host's program no longer changes the state after `step`.
    pub fn handle_mended(&mut self, step: Step) {
        self.mended_after = Some(step);
    }

    /// `--program-version`. It is to be called before the host is linked to any coordinator.
    pub fn handle_program_version(&mut self, version: Option<String>) {
        self.cx.info.version = Version::of(version.as_deref());
        self.program_version = version;
    }

    /// A worker has failed without getting into the job, or the host has given it up.
    pub fn handle_refused_joiner(&mut self, reason: String) {
        self.refusal = Some(reason);
        self.tend_workers();
    }

    /// See `coordinator/integrity/changed_state.rs`.
    fn exempt(&self) -> Option<Exempt> {
        let job = &self.cx.job;
        if !job.has_changed_state() {
            return None;
        }
        let after = job.last_agreed;
        if job.has_failed_first_try() {
            let is_exempt = self.is_exempt_from_first_try()?;
            let workers = self.workers.keys().copied().filter(|_| is_exempt).collect();
            return Some(Exempt { after, workers, unchanged_state: None });
        }
        let is_exempt = |worker: &Worker| {
            let has_own_result = worker.has_taken_part_in(after) && !job.is_program_wrong();
            (has_own_result && worker.phase.rest() != Some(Rest::Left)) || self.mended_after == Some(job.agreed)
        };
        let workers = self.workers.iter().filter(|(_, worker)| is_exempt(worker));
        let unchanged_state = self.workers.values().filter_map(|worker| worker.unchanged_state(&self.cx)).max();
        Some(Exempt { after, workers: workers.map(|(serial, _)| *serial).collect(), unchanged_state })
    }

    pub(super) fn roster(&mut self) -> Roster {
        let (cx, crew) = (&self.cx, &self.crew.0);
        let active = |worker: &Worker| {
            worker.phase.rest().is_none()
                && !worker.is_leaving()
                && !worker.dismissal.is_told()
                && worker.silence(cx.now).is_none()
        };
        let stalled = self.workers.iter().filter(|(_, worker)| worker.catch_up.has_stalled(cx));
        let stalled: Vec<Serial> = stalled.map(|(serial, _)| *serial).collect();
        let is_learner = |serial: &Serial| !crew.contains(serial) && !stalled.contains(serial);
        let learners = || self.workers.iter().filter(|(serial, worker)| is_learner(serial) && active(worker));
        let pace = learners().next().map_or(cx.job.pace, |(_, worker)| worker.introduction.pace);
        let finished_at = cx.job.has_ended().then_some(cx.job.agreed);
        let is_ready =
            |worker: &Worker| worker.readiness.is_candidate() && finished_at.is_none_or(|last| worker.reached == last);
        let ready = learners().filter(|(_, worker)| is_ready(worker) && worker.introduction.pace == pace);
        let member = |(&serial, worker): (&Serial, &Worker)| Member {
            serial,
            pid: worker.introduction.pid,
            batch: worker.introduction.batch,
            additive: worker.introduction.additive,
        };
        let mut candidates: Vec<Member> = ready.map(member).collect();
        // Workers of a host that has just woken up look silent for a moment.
        let waking = self.workers.iter().filter(|(serial, worker)| {
            !crew.contains(serial) && worker.silence(cx.now).is_some_and(|silence| silence < 2 * SILENT)
        });
        // The commit that a worker waits for may need a snapshot from the others, once those are admitted.
        let catching_up =
            learners().filter(|(_, worker)| !worker.readiness.is_candidate() && worker.offer.awaited().is_none());
        let coming = self.starting + (catching_up.count() + waking.count()) as u32;
        self.gathering = (!candidates.is_empty()).then(|| self.gathering.unwrap_or(cx.now));
        let gathering = coming > 0 && self.gathering.is_some_and(|since| cx.since(since) < GATHERING);
        let is_held = self.changed_state_at.is_some_and(|at| cx.since(at) < CHANGED_STATE_HOLD);
        if gathering || is_held || self.keeps_out() || whole_copy::lacked_step(cx).is_some() {
            candidates.clear();
        }
        let is_near = |worker: &Worker| {
            let reach = worker.reached.0.saturating_add(2 * supply::usual_depth(&cx.job));
            (worker.sent.is_some() && reach >= cx.committed.step.0) || self.supply.catches_up_soon(cx)
        };
        let founder = learners().find(|(_, worker)| cx.job.commit.snapshot.is_none() && self.may_found(worker));
        let flushing = self.workers.iter().filter(|(serial, _)| !crew.contains(serial));
        let flushing = Vec::from_iter(flushing.filter_map(|(serial, worker)| Some((*serial, worker.waits_at(cx)?))));
        let applied = flushing.iter().filter_map(|(serial, _)| self.workers.get(serial)?.applied_step());
        let old_state = applied.filter(|it| cx.job.commit.has_snapshot_after(it.step)).max_by_key(|it| it.step);
        let usable_state = |worker: &Worker| worker.sent.filter(|_| !worker.is_in_doubt());
        let is_stranded =
            |serial: &Serial| self.workers.get(serial).is_some_and(|it| self.supply.strands(cx, usable_state(it)));
        let replay_limits = self.workers.values().filter_map(|worker| worker.checks.replay_limit());
        // A member that was admitted while it caught up may reach its loop's end, or a flush, before the job's newest
        // step. It can neither save that step nor finish the job, so it only steps aside.
        let rest = |serial: &Serial, worker: &Worker| {
            let has_stopped = worker.phase.rest() == Some(Rest::Ended) || worker.waits_for_commit();
            let is_stuck = has_stopped && crew.contains(serial) && worker.reached < cx.job.agreed;
            if is_stuck { Some(Rest::Aside) } else { worker.phase.rest() }
        };
        let is_returning = |worker: &Worker| {
            let has_served = worker.tenure.is_some() && worker.introduction.pace == cx.job.pace;
            has_served
                && !worker.is_leaving()
                && (worker.phase.rest() == Some(Rest::Aside) || worker.readiness.is_candidate())
        };
        let members = || self.workers.iter().filter(|(serial, _)| crew.contains(serial));
        let leavers = members().filter(|(_, worker)| worker.phase.rest() == Some(Rest::Left));
        let away = members().filter(|(_, worker)| worker.is_away && !cx.job.can_step());
        let unchecked = self.workers.iter().filter(|(_, worker)| worker.has_kept_unchecked_state(cx));
        Roster {
            unchecked: unchecked.map(|(serial, _)| *serial).collect(),
            timeout_of_leavers: leavers.map(|(_, worker)| worker.introduction.timeout).min(),
            shortest_timeout: self.workers.values().map(|worker| worker.introduction.timeout).min(),
            away: away.map(|(serial, _)| *serial).collect(),
            replay_limit: replay_limits.chain(self.failed_replays.limit()).max_by_key(|limit| limit.step),
            repeated_failures: self.workers.values().map(|worker| worker.checks.repeated_failures()).sum(),
            failed_replay: self.failed_replays.last(),
            stranded: crew.iter().copied().filter(is_stranded).collect(),
            flushing,
            has_state_in_doubt: self.workers.values().any(Worker::is_in_doubt),
            old_state: old_state.cloned(),
            whole_copy: cx.whole_copy.as_ref().and_then(WholeCopy::id),
            reserve: cx.kept_reserve.as_ref().map(|kept| kept.reserve.clone()),
            is_resuming: learners().any(|(_, worker)| worker.missed_end.resumes()),
            finished_by: self.finished_by,
            closed_by: self.closed_by,
            left_by: self.left_by,
            changed_state_after: self.changed_state_after,
            wrong_program_after: self.wrong_program_after,
            exempt: self.exempt(),
            first_state: self.first_state(),
            second_opinion: self.second_opinion(),
            epoch: self.crew.1,
            alive: self.workers.keys().copied().collect(),
            resting: self
                .workers
                .iter()
                .filter_map(|(serial, worker)| Some((*serial, rest(serial, worker)?)))
                .collect(),
            is_end_overdue: crew.iter().filter_map(|serial| self.workers.get(serial)).any(|it| it.is_end_overdue(cx)),
            has_notice: self.departure.has_notice(self.cx.now),
            going: crew
                .iter()
                .copied()
                .filter(|serial| self.workers.get(serial).is_some_and(|it| it.is_leaving()))
                .collect(),
            candidates,
            finished_at,
            pace,
            has_returning_member: self.workers.values().any(is_returning),
            coming,
            listening: crew.is_empty()
                && !self.keeps_out()
                && (self.supply.needs_live_steps() || learners().any(|(_, worker)| is_near(worker))),
            join_requests: self.supply.join_requests(),
            founder: founder.map(|(serial, worker)| {
                (*serial, worker.introduction.state_bytes, worker.introduction.beginning.clone())
            }),
            stalled,
            refusal: self.refusal.clone(),
        }
    }
}
