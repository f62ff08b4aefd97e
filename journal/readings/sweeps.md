# Second readings: the changes since 05eda2c

An independent review, which wrote none of these changes, read every commit from `05eda2c` to `a3908e1` that replaces a test, or removes a line from a test, the simulator or `verification/`. It left out `ff5dc91`.
The rule is that of [first-round.md](first-round.md). **Three changes had lost a check, and those are back.** A planted bug was run only where a row says so.

| commit | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `012c44a`, two hosts wait for the second | Yes. It forbade a wait that the promises describe. | It is **a little wider than the rule,** since it also excuses a wait for a host that has said goodbye. With that bug planted, neither form objected in 600 seeds with notices, and three scripts failed. Eleven fail if a failing disk is waited for. |
| `1637d25`, the time of a large copy | Yes. Its credit depended on when the bytes were inspected. | Yes. Bytes still earn no more than their time at the allowed rate, and the oracle catches `copies-at-half-the-rate`. |
| `6116d0e`, a lone member's other tensors | Yes. There is nobody to differ from. | Yes. Only an attempt with one member is excused, and not for a tensor that is submitted twice. |
| `0128deb`, a fence is judged once | Yes. A repeated put is no decision. | Yes. A record's id covers the step that its fence keeps, so another decision is judged anew. |
| `9a69cde`, another job's record | Yes. | Yes. The same records of our job count. |
| `c6e2f6c`, a finish beyond `until` | Yes. It forbade what docs/api.md describes. | It was **weaker:** a job that had run past the `until` of its own workers excused one that was restarted and finished there. **Tightened** to steps that their worker's `until` allows. A made-up record shows the difference, and `run_again_one_step_short` still holds. |
| `5f58f51`, a sound state is proved | Yes. Three scripts demanded the bug. | The scripts are. But **a check was lost:** with a flush that ignores an unproved snapshot, every script and every other test of the protocol passed. A unit test with the old script's name now fails on that. No script was found that still reaches the case. |
| `c2e8c74`, steps are given up for a host with the state | Yes. Its fixture demanded that the only state be dropped. | Yes. The assertions are the same. |
| `7a8e03d`, a leader whose clock stood still | Yes. Their set-up relied on the bug. | Yes. They reach the same two histories. |
| `7b79520`, a learner that a reported hash can check | Yes. It demanded a needless reload. | Stricter. Both old rows are kept, and a third forbids the reload. |
| `986c710`, writes beside a failing one | Yes. No right fix could pass it. | Stricter. It demands progress in every second, and a second test guards the other side. |
| `eb188cd`, an export keeps its snapshot | Yes. It contradicted the bound on the log. | Yes. It holds the snapshot for over the same 180 steps, and also demands that the log and the hold end. |
| `bf3ad7e`, a reserve that lacks a step | Yes. It met its case by luck. | Stricter. The faults and the assertion are the same. |
| `3d76fa6`, a worker dies while its snapshot is written | Yes. It took a time for an event. | Yes. The faults and the assertions are the same. |
| `c9f90f3`, a fleet's initial state is kept | Yes. It demanded bug 513. | Stricter. The result is the same, and a run without `--mended 0` must now fail first. |
| `98e401b`, a spare applies a step after its hash is saved | Yes. It fixed an order of two events that nothing promises. | It allows the spare 50 ms more, before the fault. The limit of 300 ms is the same, and the script fails if a learner is offered a step unchecked. |
| `80237da`, an older snapshot is asked for | Yes. Some cases relied on bug 706. | Yes. The steps and weights are the same, and new tests demand the refusal without the flag. |
| `6b72dea`, the last host has the newest step | Yes. At one timing no copy of that step was left. | The limits and the demand are the same, and the set-up is narrower. The case that it leaves out has two scripts in `a3908e1`, of which the one without a notice is expected to fail. |

## Commits with another subject
| commit | change | verdict |
| --- | --- | --- |
| `7230ac7` | An expected failure gets another set-up | The old form had begun to pass, and **was dropped** in place of losing its mark. It is back as `among_three_members_no_healthy_host_is_removed_for_one_that_is_cut_off`. |
| `9ec18dd` | `verdicts.py --allow-removals` | **Looser, for grey alone,** whose run removed 112 workers. docs/drill.md counts a host under `cut_control` as healthy. The script is new and is no part of the tests, the drill's own verdict is unchanged, and docs/performance.md gives the count. |
| `91a4eb2` | A lone veteran reloads in place of getting an error | No assertion has changed. But it ends a needless wait at the price of a change that is dropped in silence, which `9b57c53` has mended since. |
| `08b1c50` | The new messages with traces have no random delay in the simulator | No older message and no check has changed. |
| `02cc78e` | The simulated loop waits until a result is hashed | It follows the worker's shell. The loop borrows, changes and flushes as before. |
| `e904105`, `f9ff3f2`, `113a1eb`, `84935cd`, `aa300ef`, `52dfe55`, `5c562b4` | The simulator, the model and a planted bug follow a new field or name | No check has changed. |
| `62ee642`, `00ec20b`, `ff01d33`, `f868db7`, `611e7cf`, `6c64f9f`, `35bf1f2`, `5a45937` | Tests get a helper, an argument or further cases | The old cases keep their sizes, limits and assertions. |

All other commits only add tests, or remove the mark of an expected failure.
The tightening of the judge (`544e45a`) is this review's own, and is read below.

## A further reading
Another independent review, which wrote none of these five, read them and accepts them.

| commit | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `544e45a`, the judge's excuse for a finish | Yes, too lenient. | Stricter. It only takes tries out of the list that bounds the excuse. |
| `6b72dea`, the last host has the newest step | Yes. The old form was run again. At the failing timing the host was no member and had step 6, and no copy of step 7 was left. With `a3908e1` it gives up only that step. | The limits and the demand are the same. The old failure also showed a real bug, which is [only partly fixed](../bugs/removed-member-saves-no-reserve.md), and whose scripts demand a reserve but no recovery from it. The review saw that recovery succeed in twelve runs. |
| `c9f90f3`, a fleet's initial state is kept | Yes. It demanded that another rate is ignored in silence. | Stricter. The added check accepts any failure, and not only `StateMismatch`. |
| `98e401b`, a spare applies a step later | Yes. Nothing promises that order. | Yes. The 50 ms are set-up, and both assertions and the limit of 300 ms are the same. |
| `80237da`, an older snapshot is asked for | Yes, for the four exports of step 0 that are now refused without the flag. | The steps and weights are the same. It is **a little wider than it must be,** since twelve other exports get the flag too. All twelve succeeded without it, and `tests/test_export.py` has exports without it. |

## The job for a changed state
An independent review, which wrote neither `7f32f50` nor the lock of `c1da8f6`, read both and accepts the replacement. It did not run the job.

**The old job was wrong, and no frozen promise is broken.** Its program changes the state outside `apply`, which the documents of `17b4704` already forbid. The job allowed the refusal, but demanded that a plain restart undoes it.
- D85 demands that the change is noticed. It is, and a restart no longer hides it.
- B8 forbids a hang. The hosts exit with 3, and status names the command that ends the wait.
- B17 and B19 forbid a wrong answer and the loss of saved data. There is neither.
- B3 comes closest, since training does not resume by itself after the kill. But the refusal had stopped the job before that, and with the flag it resumes from the committed step. The need for the flag is a cost in availability, which docs/upgrading.md records.

**The new job is as strict.** Without an error it is unchanged. After one it adds three demands: the exit code, no receipt, and the flag with the right step in status. The old demands then follow with the same limits,
so a saved hash that no replay can match would still fail it. The only demand that is gone is that steps come without the flag.

## Two tests that failed in `make test`
An independent review judged both replacements by reading, and accepted them.
- `399372d`: the old test paused the spare after `commit` had returned, so the last snapshot could win the race, and the export then rightly gave step 3. The worker now waits inside the last `apply`.
  The assertions, limits and workload are unchanged.
- `c4973cd`: the old attack demanded a plain export from a job that may end without its last snapshot, which the fix of 706 refuses. `--allow-older` lifts only that refusal, and only in this attack.
  The range of steps, the check of the contents, the limits, the workload and the seed are unchanged. A failed export now fails the test, where it used to hang it.
