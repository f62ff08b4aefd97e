"""Bugs in takeovers and in `instep recover` that a scripted scenario must catch."""

from .edits import Edit, never, scripted

ACCEPT = "protocol/src/coordinator/recovery/accept.rs"
COMMIT = "protocol/src/commit.rs"
FENCE = "protocol/src/coordinator/recovery/fence.rs"
HISTORY = "protocol/src/coordinator/recovery/history.rs"
JOB = "protocol/src/coordinator/recovery/job.rs"
MODULE = "protocol/src/coordinator/recovery/mod.rs"
STATE_CHECKS = "protocol/src/host/integrity/state_checks.rs"
RECORDS = "protocol/src/coordinator/durability/records.rs"
REFUSALS = "protocol/src/host/workers/refusals.rs"
SALVAGE = "protocol/src/coordinator/recovery/salvage.rs"
STORE_SCAN = "protocol/src/coordinator/durability/store/scan.rs"
WORKER = "protocol/src/worker/mod.rs"

RECOVERY = [
    scripted(
        "loss-covers-a-later-term",
        [Edit(HISTORY, "&& !has_overtaken", "&& (!has_overtaken || true)")],
        "a_loss_does_not_cover_the_steps_that_its_own_hosts_have_since_committed_under_a_rival",
    ),
    scripted(
        "flush-fails-without-cause",
        [Edit(WORKER, "!self.receipts.take_has_lost_steps() &&", "self.receipts.take_has_lost_steps() &&")],
        "a_flush_fails_while_the_worker_has_an_initial_state_that_is_not_the_jobs",
    ),
    scripted(
        "step-carried-past-a-second-history",
        [Edit(FENCE, "&& !was_shared", "&& (!was_shared || true)")],
        "no_agreed_step_is_committed_on_a_snapshot_that_the_other_history_has_deleted",
    ),
    scripted(
        "lost-fence-not-skipped",
        # The random skip would hide it.
        [
            Edit(FENCE, "listing.map_or(0, Listing::unread)", "listing.map_or(0, Listing::unread).min(1)"),
            Edit(FENCE, "if has_lost_records || damaged > 0 {", "if false {"),
        ],
        "the_epochs_of_a_fence_that_is_lost_below_a_damaged_record_are_not_used_again",
    ),
    scripted(
        "other-job-superseded",
        [Edit(JOB, ".filter(|(ours, theirs)| ours != theirs)", ".filter(|(ours, theirs)| ours != theirs && false)")],
        "a_leader_that_has_seen_another_job_in_its_emptied_store_puts_nothing_there",
    ),
    scripted(
        "follower-never-hashes",
        [Edit(STATE_CHECKS, "is_none_or(is_affordable)", "is_none_or(|last| is_affordable(last) && false)")],
        "a_learner_that_is_up_to_date_finds_its_drift_in_time",
    ),
    scripted(
        "rival-below-the-fence",
        [Edit(MODULE, "nth_back(1) > start.listed", "nth_back(1) > start.listed.max(Some(u64::MAX))")],
        "a_leader_that_has_begun_in_the_gap_below_a_fence_is_noticed",
    ),
    scripted(
        "rival-below-a-late-put",
        [Edit(JOB, "listing.previous.iter()", "listing.previous.iter().take(0)")],
        "a_late_put_does_not_hide_a_leader_that_has_begun_below_it",
    ),
    scripted(
        "stale-fence-repeated",
        [Edit("protocol/src/commit.rs", "still_counts && committed >", "false && still_counts && committed >")],
        "a_fence_is_not_put_again_once_a_host_has_told_of_later_steps",
    ),
    scripted(
        "no-read-back",
        [Edit(RECORDS, "self.read_back = ReadBack::Due(cx.now);", "")],
        "a_leader_whose_ledger_stalled_commits_nothing_in_the_place_of_a_lost_fence",
    ),
    scripted(
        "refused-before-the-fence",
        [Edit(REFUSALS, "is_committed && (witness", "cx.job.commit.store.is_none() || is_committed && (witness")],
        "a_step_is_not_refused_for_a_fence_that_no_disk_has",
    ),
    scripted(
        "refusal-overlooked",
        [Edit(HISTORY, "!it.followers.is_empty() &&", "false && !it.followers.is_empty() &&")],
        "a_host_that_has_refused_a_committed_step_stops_the_job_until_an_operator_accepts_that",
    ),
    scripted(
        "refusal-is-no-veto",
        [Edit(COMMIT, "has_met && other.last_loss", "self.id > other.id && other.last_loss")],
        "a_host_that_has_refused_a_committed_step_follows_no_later_term_that_keeps_it",
    ),
    scripted(
        "refused-before-the-sync",
        [Edit(REFUSALS, "witness.has_synced(ballot) ||", "witness.has_synced(ballot) || true ||")],
        "a_host_remembers_a_refusal_although_it_loses_power_at_once",
    ),
    scripted(
        "ledgers-job-left",
        [
            Edit(JOB, ".filter(|(ours, theirs)| ours != theirs)", ".filter(|_| false)"),
            Edit(JOB, "cx.job.job.or(stored)", "stored.or(cx.job.job)"),
        ],
        "a_coordinator_does_not_leave_its_ledgers_job_for_that_of_its_store",
    ),
    scripted(
        "ledgers-job-left-for-a-disks",
        [
            Edit(JOB, "cx.job.job.or(stored)", "stored"),
            Edit("protocol/src/coordinator/recovery/mod.rs", "job: job.job,", "job: None,"),
        ],
        "a_coordinator_does_not_leave_its_ledgers_job_for_an_earlier_one_on_a_disk",
    ),
    scripted(
        "old-listing-kept",
        [Edit(STORE_SCAN, "self.result.take_if(|old| ", "self.result.take_if(|old| false && ")],
        "no_fence_is_made_from_an_old_listing_while_the_next_reads_another_jobs_records",
    ),
    scripted(
        "released-snapshot-adopted",
        [never(HISTORY, "is_beside")],
        "a_leader_takes_the_ledgers_snapshot_when_a_newer_record_names_one_that_it_replaced",
    ),
    # The script has no assertion of its own, so it is the oracle that objects.
    scripted(
        "released-snapshot-waited-for",
        [never(HISTORY, "is_beside")],
        "a_job_may_not_wait_for_released_pieces_if_its_ledger_named_the_snapshot_that_released_them",
    ),
    scripted(
        "released-snapshot-deleted-late",
        [never(HISTORY, "is_beside")],
        "a_late_deletion_does_no_harm_if_the_ledger_named_the_snapshot_that_released_its_objects",
    ),
    scripted(
        "forecast-ignored",
        [Edit(ACCEPT, "!loss.is_within(&printed.loss)", "false && !loss.is_within(&printed.loss)")],
        "no_more_is_given_up_than_the_dry_run_printed_even_by_another_coordinator",
    ),
    scripted(
        "operators-bound-ignored",
        [Edit(ACCEPT, "bound.into_iter().chain(in_ledger)", "in_ledger.into_iter()")],
        "a_dry_run_binds_the_command_although_the_ledger_is_lost_in_between",
    ),
    scripted(
        "ledgers-forecast-ignored",
        [Edit(ACCEPT, "bound.into_iter().chain(in_ledger)", "bound.into_iter().chain(in_ledger.filter(|_| false))")],
        "a_dry_run_binds_a_command_from_another_machine",
    ),
    scripted(
        "errors-taken-for-loss",
        [Edit(ACCEPT, "obstacle.filter(|_| loss.kept < loss.had)", "obstacle.filter(|_| false)")],
        "an_object_that_only_gives_errors_ends_the_command_and_is_given_up_only_once_it_is_deleted",
    ),
    scripted(
        "one-record-tried",
        [Edit(SALVAGE, "let is_apart = other.lineage", "let is_apart = false && other.lineage")],
        "another_initial_state_is_kept_when_nothing_else_is_left",
    ),
    scripted(
        "replay-limit-too-low",
        [Edit(STATE_CHECKS, "ReplayLimit::new(record, reached)", "ReplayLimit::new(record, Step(reached.0 / 2))")],
        "steps_before_the_one_that_could_not_be_replayed_are_kept",
    ),
    scripted(
        "old-replay-limit-believed",
        [Edit(ACCEPT, "any(|answer| answer.has_workers)", "any(|_| false)")],
        "steps_that_one_worker_could_not_replay_are_kept_while_another_may",
    ),
]
