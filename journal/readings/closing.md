# Second readings after b5858eb8

An independent review, which wrote none of the runtime and none of these changes, read them.

## Replaced tests
| commit | change | verdict |
| --- | --- | --- |
| `b5858eb8` | The harness skips an event whose write a kill has torn. | Accepted. JSON has no raw tab, so every whole record is still read. A torn one is like a kill just before the write. |
| `0214bbe9` | The test of habits waits longer for its joiner. | Accepted. It has no deadline for a join, and its assertions are the same. |
| `36fb16e4` | A move that leaves a kept step behind must fail. | Accepted. It is stricter. |
| `dc43b7a0` | Four corrections of the simulator's oracle. | Accepted. **Two are looser by a bounded amount.** The log may now have 2,048 committed steps and 1,024 agreed ones, where it had 2,048 in all; no document names that number. And any worker that obeys its own notice restarts the stay of every host. |
| `5368ad6f` | Three more waits are known to the simulator's deadline. | Accepted. **Each is looser,** but only in its own case, and none touches a rule for saved data. |
| `8a6ee42c` | A script's long log has 1,040 steps, and not 1,100. | Accepted. It is still longer than the 1,024 that a host keeps in memory. |
| `6ca70434` | Ten scripts hold under other timings. | Accepted. **One limit is looser:** 15 s became 13 s for the repair and 5 s for three more steps. And those with `fixed_pace` now get less from `make perturbed`. |
| `ed76d9a2` | The replay within the least `--memory` is no longer expected to fail. | Accepted. That least amount has grown, but the test still holds the host to the old one. |
| `0307f140` | The unit tests of the budget follow its new formula, and one went with its rule. | Accepted. It should have had the prefix. |
| `18015c3d` | Three scripts set their race up, and a lone replay may be repeated at once during a dispute. | Accepted. The last is looser only in time: there is still one repeat. |
| `aa06c510` | The planner's unit tests return with the plan that they describe. | Accepted. They still compare exact cuts. |
| `c0fba077` | Two scripts now fail without their fixes. | Accepted. They are stricter. |
| `0aa46313` | The oracle accepts a missed kept step, and a window of 60 s. | **It is not as strict.** It follows a deliberate [change of two promises](../../verification/promises/PROMISES.md#d108-and-d8-were-weakened), and so does the check of the promises. |

An author of the runtime read the review's own two, and accepted them. `584f2ea1` makes scenario 714 stricter. `43eecbe2` leaves `joins_from_memory` as strict, and widens what the judge excuses by the spare below.
A third, `f05884f2`, counts a member as lost if a cut of the leader has removed it. That reader had its first form narrowed, since any cut of a standby would have excused a replay.

## Lines that tests lost between 9261a096 and b5858eb8
Outside the commits that begin with "Replace test:", 25 commits removed 187 lines from tests, golden files and the simulator. **Two weakened something, both in the check of the promises.**

- `bf43a446` let 6.5 times the gradients cross between zones, where the job had allowed 5. The new limit is right, since that job sums int32, whose partial sums are twice as wide.
- `19673bfe` narrowed D115, the 25 s after a notice, to a hung worker that the job has removed. The list allows no such exception.

Four more changed a script's set-up, and should have had that prefix:

| commit | change |
| --- | --- |
| `a8810f87` | The scripts for hosts of two workers went from twelve blocks to four, and from hosts 0 and 1 to hosts 0 and 2. They still run twelve cases, and `4e601aa5` made that sixteen. |
| `dc4f238a` | A starved host takes 10 ms for a message in place of 6, which is harder on the runtime. |
| `454bc5fe` | A script pauses workers where it had held their reports back, and now asserts that it has reached its case. |
| `14764bd0` | A wait for two workers on each host became one for all of them. That would pass for a host with none, but the next line counts twelve hashes. |

## When D7 yields
`9eee80f3` and [its entry](../when-d7-yields.md) bring the manual's four cases back to two. **Accepted.**

- A spare that alone has replayed a step is a sole survivor whose result nobody can confirm, and the proof is the same. But that is wider than the first case as 759261fb had it, which spoke of members.
- A healthy host that alone has heard of a step no longer reloads. One that is paused through the takeover is no healthy survivor.
- Every other needless reload stays an open bug, such as [a step on an unnamed host](../bugs/agreed-step-on-an-unnamed-host.md).

On real processes, `spare_is_left_alone` shows the spare's one replay. The judge refuses a second, and one while a member is left.
Two more jobs tried to break that commit's rule for [a change beside a drift](../bugs/change-hidden-by-a-drift.md), one with a change that undoes the drift. In both, every survivor got the error.

df833de7 is accepted: it mends the store that the fuzzers use, and changes no assertion. 7de748fa was read too. It is less strict, since it follows the weaker promise for kept steps.
