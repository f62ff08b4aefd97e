# `instep timeline` fails after a takeover

**Status:** open. It works again once the new leader has committed a step, and `--from` waits for one.

**How it showed.** The leader of a job that waits for workers is replaced. The new one knows none of the last steps, and the command ends with an error that says so.

**Cause.** A step's times are kept only in the memory of the leader that committed it.

**Fix.** None. The times would have to be saved, or sent to the standbys, with every step. Waiting for the next step instead would make the command hang in a job that stands still.

**Test.** `a_new_leader_has_the_timeline_of_the_last_steps` in `crates/sim/tests/scripts/open_waits.rs`, which is expected to fail.

**Cost.** None.
