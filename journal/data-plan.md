# The program states its data, and the job saves that plan

Status: current.

## The problem
0.3.0 inferred the order of the data from what each worker had read ([data-order.md](data-order.md), [mixing-data.md](mixing-data.md)). Reads can't reveal a plan: loaders fetch ahead, evaluations read too, and each member sees only its share.
Two tables with 18 special cases had grown around that, and an independent review still found 18 ways through them. Most ended with exit code 0 and items trained twice.

## The rule
**The program states the data of each step, the job saves that plan, and every member compares its statement with the plan in every step.**

| term | meaning |
| --- | --- |
| source | A data set. It counts its *own positions*, and every `len(data)` of those are a pass. They have any size, so nothing overflows. |
| stage | A run of the job's positions with one list of weights over sources. A bare set and a sampler's turn are stages of one source. |
| plan | The present stage, the next own position of every other source, and the batch sizes of each source's passes. |
| statement | The stages that the program has, and any further sets that it reads beside them. |

Each member computes alone how its statement changes the plan in this step (python/instep/_sampling/rule.py). That depends only on the plan, the statement and the job's cursor, so rank and share play no part.

1. A statement that has the job's stage goes on, and its later stages enter when the job reaches them.
2. Any other takes over only if the program has made the job's data too, or if `begins_at` says so.
3. A known source goes on where it stopped, and a new one begins a pass. A sampler and a mix take that position from the job. A bare set can't, so it is refused if it is elsewhere.

It then submits an empty tensor whose shape has a digest of the change, and the change itself if there is one. `apply` saves it.

## What a program states
| the loop | its statement |
| --- | --- |
| has `data.sampler(job)` | That set or mix. |
| calls `step.use(data, ...)` | The first, then any set with `begins_at` from that position on. The others are compared, and the program deals their positions. |
| neither | The one set or mix that its first step reads, and any set whose `begins_at` the job then reaches. |

The last row is a default, and is fixed for the loop. A loop whose first step reads nothing can later go on only with the job's own data, and leaves the plan as it is, unless a sampler has had the last step of the job's stage, which then waits. A step that reads other data gets `UsageError`, which names `step.use`. The exception is data that the step itself makes, such as a held-out set.

Reads can refute a statement in two ways. A step that reads its samples from other data than it names is refused. And data may be read elsewhere than at the job's positions, which shows when a worker's first and last sample are not among the reads, and other positions are. The stage is then *by hand*, as under a shuffle. The job still compares those data, but doesn't know where their passes end. So they keep their batch sizes, and can't go into a mix without a new pass. A mix whose weights change is refused there.

## Members that differ
They get an ordinary mismatch, which all of them see, with each group's shape. The shape also says what kind of change a group has.

| the other group has | a member without it |
| --- | --- |
| a stage at a position that its program names | is refused, even in a majority, as the manual promises. A group that is only on trial has no such right. |
| any other change | is refused if the mismatch names it. On a tie, those that keep the plan stay. |
| any change, and this member has read nothing | submits that group's shape in the next attempt. |

A step with a change is tied. Under `batch=` a resize moves the step's end, so a survivor must not carry its change into the next attempt.

## Options
All were rejected by reasoning.

| option | verdict |
| --- | --- |
| Mend the two tables. | Each earlier mending had left a neighbouring case open. |
| Take the maximum of the members' reports, as before. | Only a member with a change waits for the result, so the stale one never learns that it is stale. Waiting in every step would tie every step. |
| Put the digest in a name. | A missing name is proved later than another shape, and the error shows only two of the names. |
| State by default the one set that the process has made. | Every program with a held-out set would need an upgrade, and one with only a held-out set would state that. |
| Let `data[position]` of a bare set follow the job. | A set is also indexed by its own positions, by a sampler, a mix or an evaluation, and those are the same call. |
| Make a mix spell out the job's past, so that it needs nothing from the job. | A sampler's first pass is numbered by its first position, so no such mix has its items. |
| Keep `data.sampler(job)` among the places of `instep.torch.Sampler`. | A set would have two positions, one there and one in the plan, and a host with a mix could not train beside one with the set. |
| Move `instep.torch.Sampler` into the plan too. | Its places must stay for the saved logs anyway, and programs that only ask for `index` would break. It now takes its beginning from the cursor, which was its only fault. |
| Let only members of an earlier step bring a stage. | One new host could then not end a fleet at `p`. But neither could a fleet that was started for that step get its weights in, and the position is too deliberate to be met by chance. |

## Saved jobs
The steps of 0.3.0 replay with its reports, which are unchanged in python/instep/_state/released_reports.py. The first new step converts (python/instep/_sampling/released.py). A sampler's position is the one that 0.3.0 saved. A bare set or a mix must be among the saved orders, and keeps the positions that it has.

Releases before 0.3.0 saved nothing about a bare set, so the first statement is taken as it is. A job that read other shards has left the same records, so no check can tell them apart. Demanding a flag once would stop every sound job, and prove nothing.

## Wrong guesses
- A loop whose first step read nothing was taken to have gone on to other data. A run that began with a skipped step was then refused in its second.
- The reads of one attempt were taken to show where a step reads. Under DiLoCo a later attempt reads only the local steps that are left, so the evidence now lasts for the step.
- Equal sets in one `step.use` were taken as one, so one of two that look alike could take the other's batch sizes unseen.

## Cost
The processor time of the loop's thread for a step of four items that does nothing else, in two runs on a busy machine:

| data | 0.3.0 | now |
| --- | --- | --- |
| one set | 0.50 to 0.57 ms | 0.65 to 0.71 ms |
| a mix of 3 sets | 0.80 to 0.85 ms | 0.69 to 0.71 ms |
| a mix of 200 sets | 2.3 to 2.6 ms | 1.7 to 1.8 ms |
| a mix of 5,000 stages | 36 ms | 0.7 ms |
| 200 sets, of which a step reads one | 0.55 ms | 1.15 ms, with `step.use` |

A step sends 32 bytes in place of 12,296. The package is no smaller than before, since the old reports stay for replays.

## What is left
- A job's first data may begin in mid-pass by bare positions, if its process was started at that very step. A job that read the same set under 0.2.0 has the same state.
- Sets with equal lengths and options and their own `read` look alike. A mix tells them apart by their places. Elsewhere they count as one.
- Under `batch=`, positions that a lost worker owes may come after their sampler's turn has ended. The next sampler then gets them. A mix has no such gap.
- A `Shuffle` and a program's own arrays know nothing of the job.
- A shuffled mix with constant weights is accepted. It has the ratio over each pass of the shuffle.
