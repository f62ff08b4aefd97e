# Shares by speed

Status: current.

## The problem
Under a global batch every member got the same share, so a step lasted as long as the slowest machine needed. One more host that was 2.5 times as slow took a job from 97 samples a second to 59, where 117 were possible.
A fleet of three generations of machines had a goodput of 0.54. [fixed-batch.md](fixed-batch.md) says why only a program that passes `additive=True` may get uneven shares.

## Whose flag it is
| option | verdict |
| --- | --- |
| A field of `Pace`, like the global batch | A joiner must have the job's `Pace`, so turning it on would mean stopping every host. It would also be in each snapshot, and so in an entry that a dry run must leave readable to 0.2.0. |
| The first members decide, and joiners follow | A program that has not asked for uneven shares would get them. |
| **A field of each member, and the job is additive while all are** | Chosen. No joiner is refused, a resume needs no rule, and old entries fold as before. `status` warns while members differ. |

## The dealing
`shares.rs` finds by bisection the earliest time at which the members together finish the batch. That is the same as giving each micro-batch to whoever would finish it first, and costs the same for any size of batch. With equal costs it gives exactly the even shares.
Within a step, each member's last hand is its floor. Two cases needed more than that:

- Hands are also dealt while there are too few members for a step. The first to arrive would have held the whole batch, and kept it. So the hands of an attempt that can't run don't grow.
- A joiner is admitted in the middle of a step only if the members don't get on. With an empty hand it could not show that it does better, so that step is dealt afresh. At first a member that had never had a sample triggered this too, which a property test found.

## Who measures
The design had each worker time its first pass. The host does it instead, from the opening of the step to the member's `advance`, less its waits for results. That needs nothing of the worker or of a group, and it includes `apply`, which is also slower on a slow machine.
The model is that time is proportional to samples. With a fixed part that is wrong, but each new measurement moves the shares towards those at which all finish together. They can stop one micro-batch short of that if the fixed part is half of the time or more (arithmetic).

The last attempt at a repeated step has only a part of the work, so it counts towards no straggler, no thin line and no typical time. Nor was it to count towards speeds. But with steps of 30 s and a loss every 12 s every step is repeated, and nothing would ever be learned.
So the host adds a member's time up over the attempts, and from the third repeated step in a row that counts. The typical time then has whole steps too.

## When shares change
A change costs what a resize costs a loader: the batches that it has fetched ahead are dropped, and `instep.data` opens the runs that have moved. The design allowed one change in 16 steps, for a gain of 10%. That leaves up to a tenth unused, and a host that slows down to a third holds 16 steps up.

The leader instead adds up what the present shares waste, against those that its estimates give, and changes them when the sum reaches the price of a change. Both are judged by the newest step's own times, so shares that only fit earlier noise gain nothing.
The price is a quarter of a step up to 0.5 s, or if that is more the median of what the steps after the last changes took beyond their forecast. So a slow loader makes changes rare without any setting.
Costs also ride on an entry that changes the membership, since that spoils the prefetching anyway.

## A joiner's first share
| option | verdict |
| --- | --- |
| A small share as a probe | No stall for a slow joiner. But every join would change the shares twice, also in a fleet of equal machines, and a small hand is measured badly. Not tried. |
| The median member's | In a fleet of three generations, every third joiner would hold a step up by half. Not tried. |
| **The slowest member's** | Chosen. Only a machine that is slower than all before it holds a step up, once. Its limit for lateness is four times the usual one. |

A veteran that slows down more than fourfold can't be told from one that hangs. Waiting longer for all would make every hang dearer, so it is removed as late. The leader keeps the time that it had used, and it returns with a share to match.

## Results
On a quiet machine with 32 cores, with 512 workers and seeds 1 to 3. The main job ran on 5bb1e376, in turns with the others. Every run passed the checker, and removed nobody healthy.

| workload | seconds | goodput | aim | median step, ms |
| --- | --- | --- | --- | --- |
| lumenfold-s3.toml, the main job | 35 | 0.916, 0.917, 0.925 | | 322 |
| fixed-batch.toml | 35 | 0.896, 0.915, 0.909 | within 0.015 of that; it is 0.020, 0.002 and 0.016 below | 334 |
| mixed-speeds.toml | 40 | 0.882, 0.896, 0.881 | 0.85 | 540 |
| mixed-speeds-calm.toml | 25 | 0.902, 0.902, 0.883 | 0.90 | 530 |

The runs with mixed speeds begin with one step of even shares, which is 2% of so short a calm run. Most of the gap of fixed-batch.toml is rounding: with one host away, 16,384 samples over 496 workers are 33.03 each, and some must take 34 (arithmetic).

The rest are single runs on a busy machine, with 32 hosts of one worker each, for 120 s. Long steps have not run at the full size.

| run | goodput |
| --- | --- |
| long-steps.toml on 5bb1e376 | 0.63, with stalls of up to 2.9 s |
| long-steps.toml | 0.946, with stalls of up to 0.16 s |
| the same on 8 hosts | 0.81. Up to half of the hosts are then away at once, so the steps themselves are up to 2.7 s longer than the median |
| mixed speeds with steps of 4.5 s, calm and under churn, by the median of nine steps and a price of a quarter step | 0.80 and 0.78 |
| the same by the median of three, and a price of 0.5 s | 0.84 and 0.81 |

The job of the first paragraph, with the flag, went from 98 samples a second to 118 when the slow host joined.

## Long steps that drift
That was the worst gap, and still is: a speed moves by up to 2% in each step. A model of 128 members, without the first steps, compared estimates. Each cell is the efficiency.

| estimate, and price in steps | steps of 0.5 s, drift | steps of 4.5 s, drift | steps of 0.5 s, jitter of a tenth |
| --- | --- | --- | --- |
| median of 9, 0.25 | 0.939 | 0.840 | 0.869 |
| median of 3, 0.25 | 0.941 | 0.885 | 0.851 |
| median of 3, 0.1 | 0.947 | 0.899 | 0.855 |
| a robust line through 7, 0.1 | 0.947 | 0.904 | 0.828 |

A trend gains little more than a short memory, and follows noise. So the memory is 10 s, of three to nine steps.

## Not done
Hands are contiguous in rank order, so a change of shares shifts most members' runs of `instep.data`, as a resize does. Dealing each member a standing set of micro-batches would move only the surplus. What a change costs a real Parquet reader has not been measured.
