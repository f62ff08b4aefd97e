# Second readings: the hash after `apply`

An independent review, which wrote none of the code, judged these changes to tests from their diffs. The rule is that of [first-round.md](first-round.md): the old
test must have been wrong, and the new one must be as strict.

| change | verdict |
| --- | --- |
| Three scripts of the worker that pinned when the state is hashed | Right. They demanded the background hash that missed a loop's changes. The new ones list every effect, in order |
| Three that demanded less than the hash after `apply` gives | Right, and stricter: a snapshot is now demanded where none was allowed, and one reload where two were. But **a check was lost:** nothing tested any more that a state which can't be proved is copied only once. **Restored** under its old name, with members that are lost with their hashes |
| Seven scripts whose set-up reached their case only by luck | Right. No limit or assertion has changed. `steady` takes away only the rare slow steps and the loops that leave in mid-step, which the sweeps keep. The review did not repeat the 200 timings |
| A sparse write to a weight is now found in its first step | Right, and stricter: no step with the change is applied. The error no longer names the parameter, since the hashes come first |
| The oracle allows a replay after a dispute | The old check was wrong. But the excuse was **too wide:** it asked `Record::must_replay`, so a mistake in that rule excused itself. **Tightened:** the oracle counts the veterans itself |
| The oracle allows a flush that ends early | The old check was wrong. But the excuse was **too wide** twice. It outlasted the load that the worker was told to make. And any flush, not only that of `close`, could end silently after five failed snapshots, which would hide the very hang that was fixed. **Both tightened** |
| Exit code 3 in place of 1 for a changed state | Right. It is the documented code for that error, and is as exact |
| The test doubles of the worker, the model and the simulator, and four planted bugs | They follow the new interface, and check no less |

## A change by the review itself
The oracle now also excuses one load of a spare whose result is disputed, once no member that computed the step is left and no hash is saved. Without that load
[a drifted spare was believed](../bugs/702-lone-member-is-believed.md). It still demands that some `apply` had gone wrong.
