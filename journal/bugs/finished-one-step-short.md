# A loop that ends one step short of a killed job finishes without a snapshot

Status: fixed.

**How it showed.** An independent review varied [scenario 110](110-finished-short-of-the-committed-steps.md) to call `commit`. A job was killed
with 41 steps committed, and was run again with `until=40`. The workers ended as `"finished"` with the state of step 40, the run exited with 0, and
`instep export` wrote the untrained state of step 0. That breaks D22, and the sentence in docs/api.md that such a loop replays to the newest step.

It is the likeliest `until`, since the export's warning names it: "steps up to 40 are committed, but only as a log". Under `advance` it also happened with the step of the last receipt, on three hosts with a store.

**Cause.** `must_catch_up` in `crates/protocol/src/host/workers/ending.rs` let a loop go beyond its end only if the result of the first step there has a saved
hash. The newest step of a killed job has none, as a rule. The worker was then released at `until`, and only a worker at the newest step can save a snapshot.

**Fix.** That condition guards a program whose next loop gives `apply` other settings. So it no longer applies where the log shows that no loop has ended between
the two steps: the first has no snapshot, and was no member's `until`. Each step now records the latter.

**Cost.** One byte for each step in the ledger and in commit records. If a loop really did end at that step without its snapshot, the same loop ends there again.

**Test.** `tests/test_one_step_short.py`, which fails without the fix. `tests/test_resumed_loops.py` guards the program with two loops.

**Review.** The first fix took two steps whose epochs differ by at most one to be of one loop. An independent review tried a takeover, a second run and two resizes between them,
and the last still exported step 0. By reading, the rule also erred the other way: a loop that ends [without its snapshot](../../crates/protocol/src/coordinator/last_snapshot.rs) keeps its epoch,
so the first loop could have replayed a step of the second with the wrong settings. The recorded fact replaces the guess. That second case has only a unit test, in `ending.rs`.
A second review killed a program with two loops one and two steps into the second. Run again, it applied each step with the settings of its own loop.
