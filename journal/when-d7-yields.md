# When a healthy survivor may reload

Status: current.

## The problem
Promise D7 says that losing a worker, a host, the leader or the ledger makes no healthy survivor reload. It may yield in [two cases](bugs/healthy-lone-survivor-reloads.md): a sole survivor whose result nobody can confirm,
and the replacement of one that had drifted. The manual had come to list four.

## A lone replay with no hash
All members of a step are lost before a hash of its result is known, and one worker that has replayed the step is left. It [replays the step again](bugs/l16-result-of-the-last-step.md), unless a second worker confirms it.

This is the first case. That worker is the only survivor with the result, and nobody can confirm it. The two histories are the same too: its `apply` went wrong, or did not, and only a second computation can tell.
It differs only in having computed the result as a spare. Removing the rule would bring back a wrong model: `a_drifted_spares_state_is_not_saved_although_no_member_has_reported_a_hash` failed without it.
So the first case now says "member or spare". That is wider than the entry of 759261fb, which named only a member. An independent review read this file, and accepted it on that condition.

## A host that alone has heard of a step
The leader is lost while it [releases a step early](early-release.md). This was two cases in one sentence.

| that host, during the takeover | before | now |
| --- | --- | --- |
| is healthy, and slow to notice that the leader has gone | It reloaded, which broke D7. | [It is waited for](bugs/released-step-on-a-late-host.md), and the step is kept. |
| is paused or cut off | It reloads. | The same. It is a host that was lost, and no healthy survivor. |

A standby gives a connected host 250 ms to answer, which is about the silence for which a running leader removes one. The simulator's oracle draws the line in every takeover (`oracle/survivors.rs`):
no step may be given up that a host holds which runs, and has been neither paused nor cut off.

We don't claim that no design could spare the paused host. A new leader could complete any attempt for which all hosts that answer have voted. But a vote also says whose gradients were not finite, and the absent host's
is unknown, so the two leaders' entries could differ. That was not built.
