# A loop that ends one step short of a killed job finishes without a snapshot

**Status:** fixed.

**How it showed.** An independent review varied [scenario 110](110-finished-short-of-the-committed-steps.md) to call `commit`. A job was killed
with 41 steps committed, and was run again with `until=40`. The workers ended as `"finished"` with the state of step 40, the run exited with 0, and
`instep export` wrote the untrained state of step 0. That breaks D22, and the sentence in docs/api.md that such a loop replays to the newest step.

It is the likeliest `until`, since the export's warning names it: "steps up to 40 are committed, but only as a log". Under `advance` it also happened with the step of the last receipt, on three hosts with a store.

**Cause.** `must_catch_up` in `crates/protocol/src/host/workers/ending.rs` let a loop go beyond its end only if the result of the first step there has a saved
hash. The newest step of a killed job has none, as a rule. The worker was then released at `until`, and only a worker at the newest step can save a snapshot.

**Fix.** That condition guards a program whose next loop gives `apply` other settings. So it no longer applies where the log shows that no loop has ended between
the two steps: there is no snapshot of the first, and their epochs differ by at most one. The end of a loop leaves a snapshot, or else takes two epochs.

**Cost.** If the job had a takeover, or resized twice, between exactly those two steps, the loop still ends at its `until`. Its state is right for that step, and an export says that it lacks
later ones. Going on would risk a wrong state that no hash could show.

**Test.** `tests/test_one_step_short.py`, which fails without the fix. `tests/test_resumed_loops.py` guards the program with two loops.
