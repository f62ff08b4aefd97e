# A standing plan of rounds

Status: current.

## The problem
In 90eb60a every round but the last was negotiated: hosts reported ready tensors every 4 to 20 ms, and the leader announced
a round once the slowest report had come. A round therefore started 10 to 30 ms after its tensors were ready, and the leader's
load grew with hosts times reports. The last round was announced in advance, but only when the reports of *every* host had
come in time, so on real machines one slow host switched that off for all ([rounds.md](rounds.md)).

Training loops submit the same tensors in nearly the same order in every step, so nearly all of those reports were known
beforehand.

## The options
| option | outcome |
| --- | --- |
| Negotiate, and announce only the last round in advance (90eb60a; with `advance`, 7504897) | Replaced. |
| Fixed buckets in the order of the first step, as in PyTorch's DDP | Not built. It needs every step to have the same tensors, and the interface promises that they may change. |
| A plan for the whole step, and a voided attempt at any deviation | Not built. A voided attempt refuses the step of a worker that has read its rank, with no fault anywhere. |
| A plan for the whole step, and negotiation of the rest at any deviation | Chosen. |

## How it works
- In each step one host, chosen at random, reports how long before the end each tensor was ready there. The leader makes a plan from
  three to five such profiles with the same tensors, and again every 16 steps.
- A tensor's time is the second latest of its profiles. A round waits for its latest tensor, but the very latest may come from
  a host that stood still.
- A host starts each planned round when its workers have submitted the tensors, and says nothing until they have all ended the step.
- A host leaves the plan if it sees a tensor that the plan lacks, if a worker waits for a tensor whose round can't start, or
  if its workers end the step early. It tells the leader how many rounds it has started. The leader then has every host
  leave the plan, keeps the rounds that all had started, withdraws the others and negotiates the rest.
- A loop that waits for results in the middle of a step gets no plan, since its later tensors depend on the earlier ones.

## Why a wrong plan is harmless
A planned round is never empty, and no shard of it can finish on any host without a contribution from every host. A host
[may contribute before it starts the round](summing-ahead.md), so withdrawing a round discards any results of it. The same tensors give the same bits in a later round. Rounds are matched by the hash
of each tensor's signature, so a tensor with another shape or type is simply not in the plan.

## What we had not foreseen
- **Silence hides the reason for a stall.** Under a plan the leader doesn't know which tensor is missing where, and so
  `instep status` could not name it. The leader now cancels the plan when members have waited for 450 ms.
- **The catalogue forgets tensors that nobody reports.** The planner now refreshes them from the profile.

## What it gained
About 4 ms a step, and a quarter of the leader's CPU. These are three runs of 15 s each of the calm job, in turns on a quiet 32-core
machine. Both versions had the [run-queue clock](../journal/runs/performance.md#current-figures), and they differ in more than the plan.

| | median step, ms | last round, ms | leader's cores |
| --- | --- | --- | --- |
| 7504897, negotiated | 325.2 to 325.7 | 14.0 to 14.4 | 0.16 to 0.18 |
| 2336f25, with the plan | 320.6 to 321.3 | 11.1 to 11.6 | 0.12 to 0.13 |

Under churn, 99% of steps followed the plan to their end. With shuffled order and 5% skipped none does, and a step takes 371 to 375 ms.
