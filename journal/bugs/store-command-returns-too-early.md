# `instep store --accept-data-loss` returned before the new store had a snapshot

Status: fixed.

**How it showed.** A job without a store waited for a lost host, and was given a store with `--accept-data-loss`. The command returned, and the last disk was then destroyed, as
[recovery.md](../../docs/recovery.md#another-store) allows. The new store had only a fence, so every committed step was lost.
Who found it was not recorded.

**Cause.** A running leader answers only once the new place has a snapshot. But a command that recovery carried out was answered as soon as its fence was committed.

**Fix.** That answer is held back until the same condition holds (`coordinator/decisions.rs`).

**Test.** `the_new_store_is_enough_once_a_command_that_accepts_a_loss_has_returned` in `crates/sim/tests/scripts/store_change.rs`, which fails without the fix.

**Cost.** The command takes as long as a snapshot, and needs running members for that, as it does without the flag. If it times out, the job has moved all the same.

**Review.** An independent review played 54 scripts on all three routes, in which a restart, a takeover, a blackout, a killed worker or too few workers came while the command waited. It then destroyed the old place, and lost no step.
A stopped job has no members, so the command waits. [A finished one](finished-job-moves-without-its-snapshot.md) must be run again.
