"""Bugs in the rule that a transfer resumes, and times out only when it stops moving."""

from .edits import Bug, Edit, scripted

MOVING = "protocol/src/coordinator/shared/moving.rs"
STORE_CALLS = "protocol/src/coordinator/shared/store_calls.rs"

# A request gets a fixed time from its start, which assumes a speed.
FIXED_DEADLINE = [
    Edit(
        "protocol/src/transfer/timing.rs", "self.last_moved + self.waited + self.limit", "self.newest_copy + self.limit"
    )
]
# The leader gives a late part to another host, although the first is sending it.
MOVING_PUT_DOUBLED = [
    Edit("protocol/src/transfer/puts.rs", "puts.last_moved.max(since)", "since"),
]
# A download that fails drops the slices that it has.
DOWNLOAD_BEGINS_AGAIN = [
    Edit("protocol/src/host/learning/supply.rs", "self.image_failure = Some(failure.clone());", "self.image = None;")
]
# An error in place of an answer counts as a sign that the piece is lost.
ERROR_SHOWS_LOSS = [Edit("protocol/src/transfer/failure.rs", "&& self.error.is_none() ", "")]
# One slow request is enough for `status` to advise accepting a loss.
HASTY_ADVICE = [Edit(MOVING, "(cx) => writes(cx),", "(cx) => IF_STORE_IS_GONE.into(),")]
# A store that answers slowly counts as one that doesn't answer.
SLOW_IS_SILENT = [Edit(STORE_CALLS, "(call.heard) > self.usual.patience()", "(call.since) > SLOW")]
# SlowDown is answered with another request at once.
NO_BACKOFF = [Edit("protocol/src/transfer/slowing.rs", "Duration = ms(2_000);", "Duration = ms(50);")]

THIN_LINE = "steps_are_committed_over_a_line_on_which_each_takes_many_seconds"
DOWNLOAD = "a_download_keeps_its_slices_through_slow_downs_and_outages"

TRANSFERS = [
    Bug("fixed-deadline", FIXED_DEADLINE, caught_by=("simulator",), script=THIN_LINE),
    scripted("moving-put-doubled", MOVING_PUT_DOUBLED, THIN_LINE),
    scripted("download-begins-again", DOWNLOAD_BEGINS_AGAIN, DOWNLOAD),
    scripted("error-shows-loss", ERROR_SHOWS_LOSS, DOWNLOAD),
    scripted("hasty-advice", HASTY_ADVICE, "a_restore_goes_on_while_each_request_of_the_leader_takes_seconds"),
    scripted("slow-is-silent", SLOW_IS_SILENT, "a_leader_whose_requests_are_slow_stays_in_office_and_names_no_command"),
    scripted("no-backoff", NO_BACKOFF, "slow_down_is_answered_with_few_requests"),
]
