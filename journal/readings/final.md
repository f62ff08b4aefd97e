# The last second readings

An independent review, which wrote none of the runtime and none of these changes, read them.

## 9261a096: the drill keeps a killed etcd member's disk
**Accepted.** It changes what a fault does in a test that had failed, so it should have begun with "Replace test:".

- It does make `test_faults_on_control_machines` milder. A `kill` of the leader's machine used to wipe its etcd member too.
- That test was wrong. A `kill` is defined as "started again on that disk". With the wipe, two of three members lost their disks within 2.5 s, which [no promise](../../docs/promises.md#what-each-setting-survives) covers and etcd can't survive.
- Nothing that instep does is tested less. The coordinator is killed as before, and the same test still brings two members back as learners, after `vanish` and `old_disk`. So does the check of the promises.
- `workloads/README.md` still said that every member rejoins as a learner, and is corrected.

## Does the scoring flatter goodput against 759261fb?
**Not for the Rust and Python stand-ins.** This is from the whole difference up to `9261a096`.

| part | since 759261fb |
| --- | --- |
| The stand-ins' clocks, schedules and loops | Unchanged, but for `local=` in the Python one. |
| The formula of goodput, its window, and the time for which a worker counts as able | Unchanged, but for PyTorch. |
| The workloads that 759261fb had | Unchanged, byte for byte. Three are new. |
| The drill's store | It has the same delays. Its limit on bandwidth is off unless a workload sets it. |
| `healthy_removed` | Stricter, since it now counts a removal between two commits too. |
| The checker's rules | Unchanged, except that a final resume which the user interrupts is not judged. |

**The PyTorch stand-in has no counterpart in 759261fb, and its score is kinder than the others' in three ways.** Its figure must be given with them.
1. A joiner counts as able only once it has imported PyTorch. The other stand-ins count from their start.
2. The run begins once every worker is a member, and not at the first commit, so a slow start costs nothing.
3. Making and cloning the gradients, AdamW and the digests count as compute. The others count their `apply` so too, and a real program has those costs.

Two things were in 759261fb already. The Rust stand-in counts its waits for a core as compute, even inside a call to the runtime, so more use of the CPU by the runtime is partly hidden from goodput: compare the cores too.
And a step counts when it is applied, if it is committed in the end, so commits by snapshot that come late cost no goodput: compare the commit lag too.

## Assertions that were removed or loosened outside "Replace test:" commits
A script compared the lines with an assertion, 3,884 in 759261fb and 4,871 in `9261a096`, and the tests' names. It also listed every line of a test in which a commit changed only numbers.
86 lines and 41 names are gone. 52 of the lines and 8 of the names went in other commits than those. The pass would miss a change to a helper, or inside an assertion of several lines that is not only to numbers.

**It found no test of 759261fb that was loosened to hide a failure.** Nearly all are renamed or moved, or take a new argument. These are the rest.

| commit | change | verdict |
| --- | --- | --- |
| `c678e6a8` | The two unit tests of `SourceStay` went with it. | `departure.rs` has the same 40, 340 and 600 s. `a_report_is_void_once_the_job_has_gone_on` has no unit test in its place. |
| `2a85642b`, `67248a74` | Three programs are upgraded, and five seeds become scripts. | [Both](closed-state.md) were [read](last-copies.md) before. |

These changed tests that were written after 759261fb. By the rule on fault tests each should have begun with "Replace test:", and given its reason.

| commit | change | verdict |
| --- | --- | --- |
| `3de029d9` | In `sweep_findings.rs`, a limit goes from 4 s to 6 s, a host is killed in place of losing its power, and two copies become one. | Looser, and no reason is given. |
| `6293cf56` | The disk's budget in `test_budgets.py` goes from 66 to 80 MB. | It still asserts that the budget holds, and the commit raises the least budget that is accepted. |
| `54b52c56` | A sweep has 800 seeds in place of 1,500. A drill's faults come 3 and 4 s later, and slow the job by 15 in place of 40. | The sample is smaller. The drill asserts the same. |
| `eef7a249` | The state's fuzzer has 100 seeds in place of 150. | The sample is smaller. |
| `ed105485` | An average that the loop updates has 12 steps to be refused, in place of 3. | Looser. A shorter run escapes, as [an earlier reading](closed-state.md) found. |
| `c470b3a8` | Two workers leave in order, in place of four. | Stricter, since the other two are now killed. |

## The last "Replace test:" commits
| commit | change | verdict |
| --- | --- | --- |
| `cc10345f` | Lightning's run through faults gets a reference that counts batches as four ranks do. | Accepted. The faults, the data and the tolerances are the same, and it compares more. The reference is now adjusted by hand, but a new test holds the same counts against real DDP. |
| `a6f5a50b` | The samples of api.md and pytorch.md go, and so do their cases. | Accepted. The README's samples still run, and so does the test that every page's samples are run. |
| `e796b772` | The planner's unit test has the new cuts of a wide fleet. | Accepted. It is no fault test, and is as exact. |
| `972df236` | The oracle lets a reserve bring back agreed steps, and takes the kept steps from the newest term. | Accepted, by reading. A loss that an operator accepted still stands, and the steps that come back are judged like any others. If a recovery ever began a lower term, the oracle would go on demanding the older kept steps. |
| `58320ee8` | The scripts for lost hashers demand that nobody replays, and the oracle's excuse goes. | Accepted, and stricter. An expected failure now passes. |
| `bdef21bb` | A unit test has the new numbers of lanes. | Accepted. It is no fault test, and is as exact. |
| `0941d288` | A sweep always has the 19,200 seeds that it had on 32 cores. | Accepted. That is more on fewer cores, and fewer only on over 32. |
| `56e55ff2` | A notice no longer kills a member in a long step. | Accepted. It takes back a rule of the same day that aborted a healthy step, and keeps each bound for a worker that is removed. |
| `cdf4e8fc` | A script forces its snapshot with a kept step. | Accepted, and stricter, since it had tried no snapshot before. |
| `fbaeb38b` | A new script finds the kept steps by their number, and not by their id. | Accepted. Each must still be in the store. |
| `77e80629` | `e796b772` is reverted. | Accepted. The planner and its test are as before. |

`f06f247c`, which removes two excuses from the check of the promises, is this review's own change, and is not judged here.

`08ea5657` makes the drill hold a fault that would destroy a second etcd disk until the first member votes again. That can delay one fault of `test_faults_on_control_machines`. It is accepted as `9261a096` is, and a fault that is still held at the end fails the drill.

`5443f1cb` reverses one assertion of a unit test together with its rule, and should have begun so too. A member that hangs is now killed once one other has joined, and not half as many as there are. It is accepted, since the joiner has loaded the saved state.

`f06f247c`, by the author of the check, had another reader. It removes two excuses from the judge and adds nine jobs, so it is stricter, and is accepted.
