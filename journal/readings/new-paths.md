# Second readings: the tests that the new paths have replaced

An independent review, which wrote none of these changes, read them. The rule is that of [first-round.md](first-round.md). It judged them from their diffs and the code around them.
`f3a9f993` and `519eb3e8` had been read before.

| commit ("Replace test: ...") | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `b51c4de9`, a released step that breaks the closed state is replayed | Yes. It demanded a refusal that kept a released job from going on. | Stricter in what it compares: over 20 programs, each against the released version's own states. It no longer checks the words "store a copy", which tests/test_closed_state.py does. |
| `f30f025e`, a host fails only once its memory has lost the last snapshot too | Yes. It demanded exit code 1 where the snapshot can now be put back. | Yes. The assertions are the same under the larger fault, and the old fault has two new tests that demand the repair. |
| `4d5001e5`, a host's peers are bounded by the grid's | It described the old topology. | **Looser by one peer at 61 hosts** (15 for 14), far stricter at 200 (16 for 27), and new at 1,000. The bound on bytes is the same. It is no fault test, and the commit says so openly. |
| `b89a3c14`, early gradients are counted in the arena's queue | Yes. It counted calls of a method that the hooks no longer use. | Stricter. It counts only gradients, and only those that the agent can see. The queue is emptied for each attempt, so earlier steps don't count. |
| `e6b83411`, one handshake can mend both directions | Yes. Two was the cost of one-way connections. | Yes. The upper limit stays, and zero still fails. |
| `a506c5e6`, two scripts raced | Yes. One let a hash through that it meant to lose, and the other gave an order to a worker that had exited. | Yes. No assertion has changed, and the first now loses every hash. |
| `78b61cab`, gateways catch connections that either end has dialled | Yes. A link's bytes may now pass the other host's gateway, so the faults could miss. | Yes for the dead and the slow link. The room for repeated bytes is 1.0, 2.0 and 4.0 MiB among 2, 3 and 5 hosts, and was 0.5, 1.7 and 4.4, but both directions are now slow. **The test of a host that can't be dialled has a larger fault,** since the old one is now survived. The old fault stays in `undialable_host` of the check of the promises. |
| `84875b51`, a worker in `advance` may apply a step that is on its way to the ledger | It forbade early release as such. No document promised that. | As strict as the design allows. The exception needs a store, no proposal, no `commit`, and a ledger that has the step before, and the oracle checks those itself. The old demand now holds for every step that is reported. |
| `0814aac8`, the worker is paused when the leader agrees the step | Yes. Under early release, the pause could come after the `apply` that it was to precede. | Yes. Only the trigger has moved. |
| `e8c7ca58`, loading a frozen state reports no commit | Yes. It took every load for a report of a commit, which held only while none but committed states could be loaded. | Yes. The exception needs a frozen state that no record names and whose successor is agreed. Receipts are judged as before. Its successor may also be one that was released early, which follows from `84875b51`. |
| `9a61f58f`, a host holds no results of the steps in a frozen state | **No.** docs/promises.md says that every member's host has all uncommitted steps, and that no healthy survivor reloads while one is left. | **No, so it was rejected.** It also excuses a joiner that has become a member. On real processes such a member dropped 34 agreed steps ([R8](../runs/promises.md#findings)). |
| `a1ef0918`, each fence of two fixtures has a ballot of its own | Yes. Their fences shared a ballot, which real terms never do. | Yes. No assertion has changed. |
| `76e0059d`, a joiner is admitted only once its frozen step is committed | The oracle was, since `9a61f58f`. The script demanded the early admission that was the bug. | The oracle is as strict for members as before `9a61f58f`, and excuses only learners, to which nothing is promised. **The script no longer bounds the whole time until admission.** It bounds the copy by the same 1.5 s, and admission by 0.5 s after the commit. |
| `156c7d76`, a frozen state reports no commit, also if a record on its way names that step | Yes. It took the load of a frozen state for that of a snapshot of the same step. | Nearly. It can't tell the two loads apart, so the early load of a snapshot goes unseen if that very step is also frozen and settled. Receipts are judged as before. |

## Changes to the check of the promises
**A tie after lost hashers.** The author of the deferred audit, who did not write this change, read it. After the first run, the judge excused every healthy reload in a step whose hashers were lost and in which a member had drifted.
The reader confirmed that the tie is by design, and found the excuse **too wide**, since it also covered survivors that could have outvoted the drift. It now needs three survivors or fewer. The second run had the wider form.

**The repeat of a lone replay** (`3be90dc5`). The author of the joins from memory read it, and accepted it: the judge lacked the rule that docs/promises.md states and that `f3a9f993` gave the simulator.
The excuse is slightly wider than the rule, since a record can't show whether a hash was saved. PROMISES.md says so. With it, the second run's record of R8 still breaks D7.

## Two tests that failed in the last run of CI
A reader who had not written the changes accepted both.
- 41012266: the old test compared a count of agreed steps with the committed step. Both counts are still compared exactly, and the two steps may differ by one.
- 465bb55f: the program's sabotage no longer hit the slices. It now asserts that it does, so the test is stricter.
