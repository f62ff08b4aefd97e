//! The job's state at the start of a term: the chosen commit record, and as many agreed steps as can still be saved.

use std::sync::Arc;

use crate::commit::CommitRecord;
use crate::job_state::{Contest, Dispute, JobState};
use crate::membership::Membership;
use crate::saved::AgreedStep;
use crate::{AttemptId, Step};

/// The newest of the `states` that continues `commit`. They come from the ledger and from the hosts' memory.
pub fn newest_state<'a>(states: impl Iterator<Item = &'a JobState>, commit: &CommitRecord) -> Option<&'a JobState> {
    let continues = |state: &&JobState| {
        let shared = state.commit.lineage.shared_with(&commit.lineage);
        // A deposed leader may have agreed more than its successor kept. Its earlier steps still count.
        let first_agreed = state.agreed.min(commit.step.next());
        state.job == Some(commit.job) && state.agreed >= commit.step && shared.includes(Some(first_agreed))
    };
    // Within one attempt, a contest only grows.
    let contested_hashes = |state: &JobState| state.contest.as_deref().map_or(0, Contest::hash_count);
    states.filter(continues).max_by_key(|state| (state.attempt.index, contested_hashes(state)))
}

/// The agreed steps of `state` after `commit`, up to the first that was given up or that no host holds.
pub fn savable_steps(
    state: &JobState,
    commit: &CommitRecord,
    is_held: impl Fn(AttemptId) -> bool,
) -> Vec<Arc<AgreedStep>> {
    let steps = (commit.step.0..state.agreed.0).map_while(|before| state.step(Step(before + 1)));
    let shared = state.commit.lineage.shared_with(&commit.lineage);
    steps.take_while(|step| shared.includes(Some(step.step)) && is_held(step.attempt)).cloned().collect()
}

/// Drops the last steps if every member was waiting for their commit, so that no worker has applied them.
pub fn drop_unapplied(steps: &mut Vec<Arc<AgreedStep>>) {
    steps.truncate(steps.iter().rposition(|step| step.finishes.advance).map_or(0, |last| last + 1));
}

/// Builds the state to go on with. `ledger` has the operator's settings, and `known` is the [`newest_state`].
pub fn resume(
    ledger: &JobState,
    known: Option<&JobState>,
    commit: Arc<CommitRecord>,
    steps: Vec<Arc<AgreedStep>>,
) -> JobState {
    let mut state = known.unwrap_or(ledger).clone();
    let position = commit.position();
    let agreed = steps.last().map_or(position.step, |last| last.step);
    if known.is_none_or(|known| known.agreed != agreed) {
        state.inherit_hash(agreed);
        // The membership is of another step, and so is what the state remembers of removed hosts.
        disband(&mut state);
        state.farewells.clear();
        (state.finished, state.closed, state.deserted) = (false, false, false);
        (state.dispute, state.contest) = (Dispute::None, None);
        state.dropped_replays.clear();
        state.agreed = agreed;
        state.last_agreed = steps.last().map_or(position.attempt, |last| last.attempt);
        state.cursor = steps.last().map_or(position.cursor, |last| last.cursor.clone());
        state.non_finite = steps.last().map_or(commit.non_finite(), |last| last.non_finite);
        state.pace = commit.snapshot.as_ref().map_or(state.pace, |snapshot| snapshot.pace);
    }
    if state.configured != ledger.configured {
        (state.configured, state.limits) = (ledger.configured, ledger.limits);
    }
    state.listeners.clear();
    // A ledger that is old or empty lacks the hashes that the snapshot has.
    let newest_kept = state.farewell_hashes.back().map(|it| it.attempt.index);
    let in_snapshot = commit.snapshot.iter().flat_map(|snapshot| &snapshot.farewell_hashes);
    state.farewell_hashes.extend(in_snapshot.filter(|it| Some(it.attempt.index) > newest_kept));
    state.note_evicted(ledger.evicted.iter().copied());
    let changed_after = ledger.changed_after.filter(|it| *it == state.last_agreed).or(state.changed_after);
    JobState {
        job: Some(commit.job),
        format: ledger.format.max(state.format).max(commit.format),
        head: ledger.head,
        term: ledger.term,
        leader: ledger.leader.clone(),
        claims: ledger.claims.clone(),
        recovering: true,
        keeps_stop: false,
        forecast: ledger.forecast.clone(),
        replay_limit: ledger.replay_limit,
        failed_replay: ledger.failed_replay,
        changed_after: changed_after.filter(|_| commit.snapshot.is_some()),
        wrong_after: ledger.wrong_after.max(state.wrong_after),
        later_pieces: ledger.later_pieces.clone(),
        opened: ledger.opened.clone(),
        pending: steps.into(),
        commit,
        ..state
    }
}

/// Removes every member. Those that are alive come back as learners, and keep their states where those are still right.
pub fn disband(state: &mut JobState) {
    let last = state.last_agreed;
    state.farewells.extend(state.membership.hosts.iter().map(|crew| (crew.host.id, last)));
    state.membership = Arc::new(Membership { epoch: state.epoch(), ..Membership::default() });
    state.newcomers.clear();
    state.count_non_voters();
    state.assignment.by_rank.clear();
}
