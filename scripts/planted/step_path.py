"""Bugs in early release and in the audit that a scripted scenario must catch."""

from .edits import Edit, scripted

STEP_PATH = [
    scripted(
        "released-step-never-undecided",
        [Edit("protocol/src/coordinator/recovery/released.rs", "known.may_release_early().then", "false.then")],
        "it_keeps_the_step_if_it_has_the_only_state",
    ),
    scripted(
        "voter-follows-an-undecided-term",
        [Edit("protocol/src/host/following.rs", "|| self.can_decide_attempt(&record)", "")],
        "whichever_voter_returns_first_decides_an_undecided_attempt",
    ),
    scripted(
        "old-ledger-gives-the-only-state-up",
        [
            Edit(
                "protocol/src/host/following.rs",
                "(knows_attempt || knows_term)",
                "(knows_attempt || knows_term && false)",
            )
        ],
        "it_also_keeps_it_if_the_ledger_comes_back_old_or_empty",
    ),
    scripted(
        "released-without-a-store",
        [Edit("protocol/src/early_release.rs", "self.commit.store.is_some()", "true")],
        "no_step_is_released_early_without_a_store_or_in_commit",
    ),
    scripted(
        "uncovered-result-believed",
        [Edit("protocol/src/worker/replica.rs", "self.baseline.secure_rest(process, step.next())?", "None")],
        "a_change_in_that_block_is_refused_however_few_survive",
    ),
    scripted(
        "whole-hash-stays-on-its-host",
        [Edit("protocol/src/host/integrity/result_hashes.rs", "if is_first &&", "if false && is_first &&")],
        "nor_does_such_a_change_get_into_the_last_snapshot",
    ),
    scripted(
        "hash-given-up-with-a-step",
        [Edit("protocol/src/coordinator/recovery/resume.rs", "inherit_hash(agreed)", "inherit_hash(Step(0))")],
        "a_lone_successor_replays_once_if_the_members_had_agreed_on_a_further_step",
    ),
    scripted(
        "tie-forgotten-at-a-takeover",
        [
            Edit(
                "protocol/src/host/following.rs",
                "self.cx.has_answered_inquiry = false;",
                "self.cx.has_answered_inquiry = false; if is_new_leader { self.forget_ties(); }",
            )
        ],
        "the_drifted_side_of_a_tie_is_not_believed_because_the_other_misses_a_takeover",
    ),
]
