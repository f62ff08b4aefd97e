# A survivor's drift becomes the job's state if the others die before they apply that step

**Status:** open. It gives a wrong model. It takes a faulty `apply` and the loss of all other members in the same step.

**How it showed.** The job `large_drift` of the check of the promises, on `e7223cc` with seed 20270111. One member of three flipped a bit in step 361. The other two were killed
0.1 s later, and on a busy machine had not yet applied that step. The survivor went on alone, its state went into the snapshots, and the others loaded it when they returned.
Workers ended as `"finished"` with it, and `instep export` wrote it. That breaks B5, B17, D1, D16, D18, D21 and D52. The test below fails on `be907a1` too, so no later fix has caused it.

**Cause.** The fix of [702](702-lone-member-is-believed.md) makes a lone survivor replay a step only after a dispute, which takes a second hash of that step's result. Here there is none,
so the survivor's hash is saved. docs/promises.md says that such a result stays unchecked, but D16 has no such exception.

**Fix.** None has been tried. A step that had several members, and whose result only one has hashed, could be treated as disputed, so that the survivor replays it.
That costs a restore whenever a job shrinks to one member in the middle of a step. It must not drop the only copy of the state, as scenario 42 shows.

**Test.** The case with a drift in `tests/test_unwitnessed_drift.py` is expected to fail. The same case without the drift passes.

**Cost.** None.
