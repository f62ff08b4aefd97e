"""Bugs that one seed in about 100,000 found. See journal/bugs/open-seeds-of-the-long-sweeps.md."""

from .edits import Edit, scripted

DURABILITY = "protocol/src/coordinator/durability"

SWEEP_FINDINGS = [
    scripted(
        "other-history-cut-off",
        [Edit("protocol/src/coordinator/recovery/salvage.rs", "let last = committed.", "let last = None::<Step>.")],
        "the_steps_of_a_second_history_are_kept_when_nothing_is_left_of_the_first",
    ),
    scripted(
        "no-handover-before-the-goodbye",
        [Edit(f"{DURABILITY}/replication/handover.rs", "return is_last_copy_at_risk(cx);", "return false;")],
        "a_host_with_a_notice_hands_its_only_copies_over_although_a_worker_keeps_it_from_leaving",
    ),
    scripted(
        "rivals-step-unchecked",
        [Edit(f"{DURABILITY}/store/restoring.rs", "has_moved && carried", "false && has_moved && carried")],
        "a_step_that_a_rival_has_agreed_is_committed_in_the_jobs_first_store_only_once_that_has_the_earlier_ones",
    ),
    scripted(
        "second-learner-never-asks",
        [Edit("protocol/src/host/learning/supply/from_members.rs", "|| is_only_way)", "|| false)")],
        "a_learner_gets_a_state_without_a_log_although_a_spare_on_its_host_follows_the_job",
    ),
    scripted(
        "newcomer-never-excused",
        [Edit("protocol/src/coordinator/shared/failed_copies.rs", "!job.newcomers.contains(&worker)", "true")],
        "the_step_that_admits_a_host_which_can_fetch_no_copy_is_committed",
    ),
    scripted(
        "hold-ends-with-its-description",
        [Edit("protocol/src/held_log.rs", "!self.segments.is_empty() || is_long()", "false && is_long()")],
        "a_download_is_finished_although_no_record_can_describe_the_steps_that_pass_meanwhile",
    ),
]
