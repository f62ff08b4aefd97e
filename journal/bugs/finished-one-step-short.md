# A loop that ends one step short of a killed job finishes without a snapshot

**Status:** open.

**How it showed.** An independent review varied [scenario 110](110-finished-short-of-the-committed-steps.md) to call `commit`. A job was killed
with 41 steps committed, and was run again with `until=40`. The workers ended as `"finished"` with the state of step 40, the run exited with 0, and
`instep export` wrote the untrained state of step 0. That breaks D22, and the sentence in docs/api.md that such a loop replays to the newest step.

It is the likeliest `until`, since the export's warning names it: "steps up to 40 are committed, but only as a log". Running the same command again changes nothing.

**Cause.** `must_catch_up` in `crates/protocol/src/host/workers/ending.rs` lets a loop go beyond its end only if the result of the first step there has a saved
hash. The newest step of a killed job has none, as a rule. The worker is then released at `until`, and only a worker at the newest step can save a snapshot.

**Fix.** None yet. An `until` at the newest step or beyond it works, and so does one that is two or more short.

**Test.** `tests/test_one_step_short.py`, which is expected to fail.
