# Second readings: a shorter timeout, three more replaced tests, and three tightenings

An independent review, which wrote none of these changes, read them. The rule is that of [first-round.md](first-round.md). **It rejects one, and has restored the old test.**
It ran the old and the new form of that one, and judged the others from their diffs.

| commit ("Replace test: ...") | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `eb1c4922`, members that leave by a break have a timeout of 60 s | **No.** It demanded what docs/fleet.md then promised. The commit argues that this ends a sound member's evaluation, but the test of that evaluates for 15 s, so a wait of a minute would pass both. | **No.** The wait grew from 10 s to 300 s, and the test's `timeout` was cut to a tenth so that it still passes. That is a change to a fault test's timing. The old case is **restored** beside the new one, as an expected failure with [a known issue](../bugs/member-that-hangs-at-the-end.md). |
| `42f9c2e0`, two scripts wait for the fence of a store that is given up | Yes. They demanded that the command return while the new store had nothing, which was the bug. | Yes. The faults come at the same point, and the later assertions are the same. Only the demand for that early answer is gone. |
| `8b8190f9`, stop the coordinator before the other hosts of a wave | Yes. It waited for a reserve even if the last disk already had a whole snapshot, and nothing promises one then. | Every wait and assertion is the same. The order of the faults has changed, so these two tests no longer try hosts that fall silent one by one under a running leader. |
| `6a9cb03b`, the model excuses a reload only after a step with several members | Yes, it was too lenient. | Stricter. It only adds conditions to an excuse. |

| tightening | verdict |
| --- | --- |
| `0cb13f4b`, pieces that the ledger names | Only stricter. More pieces count against a takeover, and the waits that the oracle allows don't use that function. Its doubt of a fence resembles the leader's own rule, so a mistake in both would go unseen. The unit test demands a later epoch, and a literal in place of the code's constant. |
| `907ff6bb`, a newcomer's reload | Only stricter. It adds the 10 s of docs/promises.md to an excuse. |
| `b718c35d`, claims after an accepted loss | Only stricter. A claim is made no earlier than its step is applied, so fewer are excused. The script gets its limit of 25 s back, and runs for as long as before. |

`613a8f0c` and `29443807` are recorded by their subjects, in [the readings of storage](storage.md) and [of the loop](loop.md).
