"""Bugs around learners and stragglers that long sweeps found, and that a scripted scenario must catch."""

from .edits import Edit, scripted

AGREED = "protocol/src/coordinator/recovery/agreed.rs"
COPIES = "protocol/src/coordinator/durability/replication/copies.rs"
DISMISSAL = "protocol/src/coordinator/ending/dismissal.rs"
LATENESS = "protocol/src/coordinator/membership/failure_detector/lateness.rs"
MOVING = "protocol/src/coordinator/shared/moving.rs"
REPUTATION = "protocol/src/coordinator/membership/failure_detector/reputation.rs"
SUPPLY = "protocol/src/host/learning/supply.rs"
TAKING = "protocol/src/coordinator/durability/snapshots/taking.rs"
WORKER = "protocol/src/worker/mod.rs"

DOWNLOADED_AGAIN = [Edit(SUPPLY, "asked.append(&mut self.blocked);", "asked.append(&mut BTreeSet::new());")]

LEARNERS = [
    scripted(
        "log-downloaded-again",
        DOWNLOADED_AGAIN,
        "a_learner_that_tries_the_log_and_a_snapshot_in_turn_downloads_nothing_twice",
    ),
    scripted(
        "loss-not-named-steadily",
        DOWNLOADED_AGAIN,
        "a_job_whose_learner_can_get_neither_the_log_nor_a_snapshot_keeps_asking_for_its_operator",
    ),
    scripted(
        "loss-not-named",
        [Edit(MOVING, "reason, data_lost: true }", "reason, data_lost: false }")],
        "a_job_whose_learner_can_get_neither_the_log_nor_a_snapshot_keeps_asking_for_its_operator",
    ),
    scripted(
        "unreported-step-applied",
        [Edit(SUPPLY, "&& cx.has_answered_inquiry", "&& cx.has_answered_inquiry && false")],
        "a_learner_is_not_given_a_step_that_arrives_after_its_host_has_told_a_starting_leader_what_it_holds",
    ),
    scripted(
        "unreported-step-applied-without-a-promise",
        [Edit(SUPPLY, "&& cx.has_answered_inquiry", "&& cx.has_answered_inquiry && cx.leader.is_none()")],
        "a_host_that_made_the_starting_leader_no_promise_holds_late_steps_back_until_it_hears_its_own",
    ),
    scripted(
        "only-witnesses-awaited",
        [Edit(AGREED, "witnesses.chain(in_state)", "witnesses.chain(in_state.take(0))")],
        "a_starting_leader_waits_for_a_learner_that_holds_agreed_steps_and_is_no_witness",
    ),
    scripted(
        "host-lingers-in-vain",
        [Edit(DISMISSAL, "&& !is_in_vain", "&& (true || !is_in_vain)")],
        "a_host_does_not_linger_for_a_learner_that_needs_what_no_host_has",
    ),
    scripted(
        "learner-hides-its-notice",
        [Edit(WORKER, "self.report_notice(process)?;\n        self.do_chores", "self.do_chores")],
        "a_learner_that_has_notice_and_waits_for_a_commit_is_not_admitted",
    ),
    scripted(
        "cut-off-by-an-old-report",
        [Edit(COPIES, "const PROBED_AGAIN: Duration = ms(1_000);", "const PROBED_AGAIN: Duration = ms(0);")],
        "a_third_copy_is_waited_for_as_soon_as_the_paused_members_return",
    ),
    scripted(
        "repair-awaits-the-next-step",
        [
            Edit(TAKING, "if newest.is_held_back", "if false && newest.is_held_back"),
            Edit(TAKING, "if is_step_overdue", "if false && is_step_overdue"),
        ],
        "a_repair_finds_a_drifted_member_that_waits_for_the_commit_and_so_takes_no_further_step",
    ),
    scripted(
        "gathering-in-vain",
        [Edit("protocol/src/coordinator/membership/gathering.rs", "if is_data_lost", "if false && is_data_lost")],
        "the_only_worker_with_the_state_is_admitted_without_waiting_for_others_that_can_get_none",
    ),
    scripted(
        "straggler-for-committing",
        [Edit(LATENESS, "&& !began_apart", "&& (true || !began_apart)")],
        "members_that_begin_each_long_step_after_its_commit_are_no_stragglers",
    ),
    scripted(
        "straggler-for-one-hiccup",
        [Edit(REPUTATION, " && self.steps_served == if self.slow_returns == 0 { 1 } else { 2 }", "")],
        "a_member_that_has_kept_up_since_its_return_is_not_removed_for_one_slow_step",
    ),
]
