# The count of steps that are not finite begins again

Status: open. It costs only time.

- **How it shows.** The leader and the workers are restarted during a row of steps whose gradients are not finite. The error that is due after 128 of them then comes later, or only at the loop's end.
- **Cause.** Only the leader's memory has the count.
- **Fix.** None is in place.
- **Test.** `steps_that_are_not_finite_are_counted_across_a_restart` in `crates/sim/tests/scripts/non_finite.rs` is expected to fail.
