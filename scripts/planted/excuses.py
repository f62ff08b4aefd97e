"""Bugs just outside the oracle's excuses. It is the oracle that objects to each, and not the script."""

from .edits import Edit, scripted
from .recovery import HISTORY, JOB

CHECKS = "protocol/src/coordinator/recovery/checks.rs"

EXCUSES = [
    scripted(
        "known-record-waited-for",
        [Edit(CHECKS, "*highest > commit.id.sequence", "*highest >= commit.id.sequence")],
        "a_job_may_not_wait_for_a_damaged_record_that_the_ledger_has",
    ),
    scripted(
        "every-missed-loss-is-a-fork",
        [
            Edit(HISTORY, "&& !newer.contains(ours, ledger.committed)", ""),
            Edit(HISTORY, "!kept_all(fence) && fence.sequence < ours.id.sequence)", "fence.sequence > 0)"),
        ],
        "a_job_may_not_stop_for_a_loss_that_has_all_the_steps_of_its_ledger",
    ),
    scripted(
        "init-ignores-the-listing",
        [
            Edit(
                JOB,
                "self.scan.as_ref().and_then(|scan| scan.result()).cloned() else",
                "self.scan.as_ref().and_then(|scan| scan.result())"
                ".map(|it| if cx.job.job.is_none() { Listing::default() } else { it.clone() })"
                " else",
            )
        ],
        "no_job_may_be_created_in_an_emptied_store_whose_listing_shows_another",
    ),
    scripted(
        "copies-at-half-the-rate",
        [Edit("protocol/src/host/persist/copying.rs", "MOST_BYTES: u64 = 128 << 20;", "MOST_BYTES: u64 = 64 << 20;")],
        "a_large_first_snapshot_may_take_as_long_as_its_bytes_need_and_no_longer",
    ),
    scripted(
        "takeover-wait-doubled",
        [Edit(CHECKS, ">= cx.config.takeover_wait {", ">= 2 * cx.config.takeover_wait {")],
        "a_record_that_lands_late_begins_the_takeover_wait_again",
    ),
]
