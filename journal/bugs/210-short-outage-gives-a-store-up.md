# 210: A store that was silent for a second was given up

Status: fixed.

**How it showed.** A job without hosts was moved with `instep store URL --accept-data-loss`. The old store held its answers back
for 3.5 s, or the copy itself filled a thin line. The command broke the copy off, exited with 0, and the job went on from the
beginning. An independent review of `17b4704` found it.

**Cause.** The test that makes `status` speak of trouble, about one second of errors or silence, also decided that the store may
be given up. The bytes of the copy were no sign of life.

**Fix.** `StoreCalls::is_lost` now decides that, for a running leader and for a starting one. A request must have failed or been
silent for 10 s, or have met SlowDown for 60 s, and the same must hold for every copy out of that store. Only the answer that the
folder or bucket doesn't exist counts after a second. A fence that the store refuses must also have failed for 10 s.

A store that is full or read-only fails that test, and still has every step. If leaving it would take the job back to the
beginning, the command is refused and says to copy the store by hand, after which it loses nothing
(`a_store_that_can_still_be_read_is_not_given_up_for_an_empty_one`).

**Test.** `a_store_that_is_away_for_some_seconds_is_not_given_up` in `crates/sim/tests/scripts/lost_store.rs`, which fails without
the fix, and a unit test of each limit in `store_calls.rs`. Scenario 210 passes.

**Cost.** Leaving a store that gives errors or hangs takes 10 s longer, and so does its dry run. A store that is silent for longer can't be told from one
that is gone, so `--accept-data-loss` gives it up, as the operator has asked.

**Review.** An independent review tried a full store that is slow, a disk with older steps, and errors during a long copy, and found three ways in which the
command still gave up a store that had every step. A full store whose reads took 2 s passed for unreadable. The refusal applied only if no step at all was
left, so one returning host with an old snapshot cost ten steps. And one error of a copy that had run for more than 10 s counted as 10 s of errors. All
three are fixed, and the refusal now says how to leave a store that itself lacks steps. The tests are in `crates/sim/tests/scripts/leaving_a_store.rs` and `store_calls.rs`.

A second independent review tried a full store that is also flaky, throttled, 6 s slow or briefly down, and found that
[the last of these is still given up](full-store-and-a-short-outage.md).
