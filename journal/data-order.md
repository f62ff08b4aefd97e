# The data's order is a part of the job

Status: superseded. [The job's plan](data-plan.md) has replaced the watching of reads. A pass still keeps its batch sizes, as decided here.

## The problem
`Shards` cuts a pass into one lane for each micro-batch of a step, so the batch sizes decide which item a position has. A job that was resumed with twice the batch trained 160 of 800 rows twice and 160 never ([5301](bugs/5301-larger-batch-repeats-rows.md)).
`data.sampler(job)` refused such a resume, and its hint began a new pass, which repeated rows too. A loop that indexes the data set had no check at all.

The options that were not chosen were rejected by reasoning.

## Other batch sizes
| option | verdict |
| --- | --- |
| An order that doesn't depend on the sizes | No saved job could go on, and reads would jump. |
| Refuse | A batch that grows is ordinary in pretraining. |
| Keep the job's first sizes for good | Right, but after a batch has grown k times, up to k workers read each lane, for ever. |
| **Keep them to the end of the pass** | Chosen. The state has the number of passes begun, and the sizes of each stage. It changes only when a pass begins. |

Two sets with equal lengths and their own `read` are told apart only by their sizes. When both were doubled, one took the other's order, and 40 of its 240 items were trained twice. That is now refused. The order in which they are made would tell them apart too, but not across processes.

If one of two such sets is first read in a later step, it takes the other's order, as a set that was made anew for a larger batch must. In a job of 594fb2cb that changed its items in the middle of a pass, and 4 of 48 were trained twice.

| option | verdict |
| --- | --- |
| Give it its own order if the process has made both. | A program that makes one set for each of its batch sizes would repeat items, in new jobs too. |
| Refuse. | The program followed the released manual, and nothing that it could write would keep its items. |
| **In a resumed job without orders, all such sets enter with the first that is read.** | Chosen. Each keeps the items that it had. One that no step has read is not in use, so either it or the other may get new sizes, but not both at once. |

Two sets that shared an order could also begin a pass in one step of one worker, each with its own sizes, and the job saved only one's. That is refused, as it was between members.

A sampler is compared by a fingerprint that has the sizes. That now has the job's first ones, so the sampler keeps its place.

## Which data sets are the job's
| option | verdict |
| --- | --- |
| An argument of `join` | Programs that follow the released manual would stay unchecked. |
| All that the process has made | A held-out set could never change. |
| Those that the worker's own process reads at `step.samples` | It misses pools and loaders, and programs that subtract an offset. |
| **Those that any process of the worker reads while a step is open** | Chosen. Evaluations and the time between steps are left out. |

A pool may be forked before the state is loaded, and a loader's process may make the data set itself. So a copy of the order at the fork is not enough, and the processes share two memory files (python/instep/_sampling/board.py).

A sampler that takes over begins a whole pass, so other data may enter with it.

## A set for each file or epoch
At first, a new set could enter only if the process had made all that the job was using. An independent review ran a loop that makes each file's set when it gets there. A step that read the end of one file and the start of the next left both in use, so every worker that had started since was refused at the following file.

| option | verdict |
| --- | --- |
| Trust a set that is made after the process's first step. | A changed source of a mixture may be made that late too. |
| Trust a set that is read from its start. | So is a rare source of a mixture, for many steps. |
| Forget a set whose pass is finished. | A job that has had one whole pass would go on in the middle of a pass over more shards. |
| **Both of the last two** | Chosen. One pass ends and another begins, so no item repeats within either. Each is judged to within one batch, since programs leave a short rest out. |

A finished set is also out of use once a newer one enters, or a held-out set that came back would be taken to replace it. It may come back where it stopped, since a slow loader may still be reading its end.
Random kills of three workers showed two more refusals. A worker that had not yet made the next set kept the last one in use, so only members that offer a set now say which were made beside it. And a program that reads ahead is past the first batch, so a step's first read decides.

## How members agree
Members must submit the same names, but one may have read a set that another has not. So the sets can't be named in tensors, as samplers are. Each member submits one tensor whose shape depends only on the state, and the step takes the maximum.
A list of new sets has its rank in the upper half of every number, so the maximum is one member's whole list. A second copy with the negated rank shows any rival.
At first a member listed the sets that it had read, and at most eight. So if two members read different halves of a mixture of only four, a restart after that step could replace two of them unseen. Now a member lists all that it has made, up to 64, and marks those that it has read. The lists are then equal, and their maximum has every mark.
That still left sets out if over 64 were read, or if the members had made different ones, and a restart before they entered did not compare them. So a member that doesn't find its set in the result now gathers it in a further tensor of any length.
Members without such a set learn of that by a mismatch, and take part in the next attempt. It costs one repeated step, and only in those cases. A larger fixed list would have cost every step 192 bytes for each place, and still had a limit.
A member waits for the result only if it would change an order. So a conflict is found before the step is agreed, and other steps are not tied. That result also has the step's first position, against which `begins_at` is checked.

Jobs without `instep.data` send no such tensor. If only some members have a data set, the first attempt is a mismatch, which all members see, and from then on all send it.

## Cost
- The tensor has 12,296 bytes, and 56 for each data set. Its growth from 1,544 bytes did not show in a step's processor time, which was 0.56 to 0.62 ms in three runs, and 0.60 to 0.70 before. A step visits only the sets that it has read. On a busy machine, a step that does nothing else took 0.84 to 0.89 ms of processor time in place of 0.52 to 0.59, and reading an item at best 11 µs in place of 7.
- With 200 data sets, such a step took 3.9 ms while it visited each, and 0.8 ms since. With one it takes 0.64 to 0.67 ms, where 594fb2cb took 0.45 to 0.47.
- A held-out set that is read inside a step counts as the job's, and can't be replaced without `begins_at`.
- A loader that fetches ahead may begin a pass before the job does. New sizes then take effect one pass later.

## What is left
- An older job has no order in its state, and takes that of its first resume.
- In an older job, a set that is made after the first has entered, and differs from it only in its sizes, takes its order. And two that are made before keep their own, even if the second is the first with a larger batch. Each looks like the other case.
- A joiner with other data is not seen if its first step begins a pass, and no other member has a position of that pass in it. A program with a set for each epoch looks the same.
- If a held-out set enters in the very step that ends a pass, and the job stops there, other shards in the next run are not seen.
- Nor are they if the job stops at the end of a pass, and each step reads position 0 before its own.
- A set of at most one batch always counts as finished, so it may be replaced, as if the program had left a short rest out. If all workers have the new data and read them from their start, those get a whole pass, and less than a batch of the old is missed (tests/test_data_several_sets.py). A joiner's alone may be trained beside the job's.
- A program that makes its sets on demand, and reads them only between steps, is refused when it resumes in a later set.
- Items that the program copies out before its loop are its own array.
- A program that makes the old data set and reads the new one at bare positions looks like one that [subtracts an offset](bugs/2402-second-set-of-shards-begins-in-mid-pass.md).
