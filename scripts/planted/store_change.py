"""Bugs in `instep store` that a scripted scenario must catch."""

from .edits import Edit, never, scripted

CHANGE = "protocol/src/coordinator/durability/store/change.rs"
COPY = "protocol/src/coordinator/durability/store/copy.rs"
SCRUB = "protocol/src/coordinator/durability/store/scrub.rs"
DECISIONS = "protocol/src/coordinator/operator/decisions.rs"
PLAN = "protocol/src/coordinator/recovery/plan.rs"
LEADER = "protocol/src/coordinator/leader/mod.rs"
COMMIT = "protocol/src/commit.rs"

STORE_CHANGE = [
    scripted(
        "closed-before-the-copy",
        [Edit(CHANGE, "  is_copied(cx, copier, through_disks)", "  true || is_copied(cx, copier, through_disks)")],
        "a_stopped_job_moves_to_another_store_which_is_then_enough",
    ),
    scripted(
        "closed-before-the-disks-are-filled",
        [
            Edit(
                CHANGE, "CopyingToDisks(copier) => copier.is_complete_on_staying_hosts(cx)", "CopyingToDisks(_) => true"
            )
        ],
        "disks_that_lack_the_cache_are_filled_before_the_store_is_left",
    ),
    scripted(
        "damaged-object-counts-as-copied",
        [Edit(COPY, "location.object != object ||", "true || location.object != object ||")],
        "a_damaged_object_is_replaced_before_the_old_store_is_closed",
    ),
    scripted(
        "closing-waits-for-every-agreed-step",
        [Edit(CHANGE, "lag >= DRAINING &&", "false && lag >= DRAINING &&")],
        "the_same_command_takes_a_job_back_from_a_store_that_its_hosts_cannot_write_to",
    ),
    scripted(
        "empty-first-store-passes-for-sound",
        [never(SCRUB, "cx.committed.id.term != cx.job.term")],
        "a_first_store_commits_no_step_and_the_command_does_not_return_until_it_has_a_snapshot",
    ),
    scripted(
        "change-is-done-before-the-snapshot",
        [Edit(DECISIONS, "(is_new_place_filled(cx) && ", "((is_new_place_filled(cx) || true) && ")],
        "the_command_waits_however_long_the_first_store_takes_for_its_snapshot",
    ),
    scripted(
        "closing-record-drops-agreed-steps",
        [Edit(PLAN, "&commit, |_| true)", "&commit, |_| false)")],
        "agreed_steps_outlive_a_closing_record_that_the_ledger_missed",
    ),
    scripted(
        "finished-job-is-not-repaired-for-a-move",
        [Edit(LEADER, "|| members::has_member_in_a_loop(cx))", ")")],
        "a_job_that_is_between_two_loops_replaces_a_lost_object_and_moves",
    ),
    scripted(
        "move-waits-for-a-silent-host",
        [Edit(PLAN, "self.is_trusted && commit.is_closing", "false")],
        "a_silent_host_does_not_hold_up_the_move_of_a_job_that_has_no_witnesses_yet",
    ),
    scripted(
        "first-store-releases-the-disks",
        [
            Edit(
                COMMIT,
                "(snapshot.owner.generation == self.id.generation).then_some(self.keep_from)",
                "Some(if snapshot.owner.generation == self.id.generation { self.keep_from } else { self.step.next() })",
            )
        ],
        "a_job_returns_to_a_full_store_while_only_its_disks_have_the_snapshot",
    ),
    scripted(
        "lost-snapshot-releases-the-disks",
        [Edit(COMMIT, "(snapshot.owner.generation == self.id.generation)", "(snapshot.step >= self.keep_from)")],
        "a_first_store_that_is_lost_with_its_first_snapshot_is_left_with_the_members_state",
    ),
]
