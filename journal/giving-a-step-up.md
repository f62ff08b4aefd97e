# Workers that keep giving a step up, and what `timeout` counts

Status: current.

## The problem
An independent review broke one host of four so that its worker called `abort` in every try. The step ran again some ten times a second,
for ever. A lone worker that met a bad sample with `continue` did the same. No single wait was long, so no `timeout` ended either.
The opposite also happened: the clock of a wait kept running during `on_commit`, so an upload that was longer than the `timeout` killed
a healthy worker, although the verdict had been there all along.

## Giving a step up
| option | verdict |
| --- | --- |
| Only add up the waits | A try waits for about 100 ms. With steps of 10 s, the default 600 s would be reached after 17 hours. |
| An error after three tries | A loop may rightly give a step up more often, as while it lowers a loss scale. |
| An error after ten | With steps of 10 s, 511 others stand still for 100 s, and again after each restart. |
| Remove it early, and give the error late | Chosen. A removal in error costs one worker a second, and an error costs a process. |

The leader removes a member that has given one step up three times, if the others and the ready learners reach `--min-workers`
(`coordinator/aborts.rs`). It is kept out for 1 s, then 8 s, then 64 s, as a culprit of mismatches is. Its host gives it an error once it has
given up ten attempts in a row over at least 20 s (`host/aborts.rs`). Taking part in a step, or stepping aside, starts that count again.

At three steps a second, each return of a broken worker costs the job three tries of about 0.4 s. Its third return, some 75 s after the first failure, brings the error.

## `timeout`
It adds up the time for which the worker is blocked on its socket, over all calls (`worker/timeout.rs`). The user's code never runs then, so nothing
has to be subtracted. One block counts for 1 s at most, so a process that was paused doesn't wake to an error.

The sum starts again with each step that is applied or committed, and with each byte of progress. At 20 MB/s, a snapshot of 15.8 GB
takes 790 s to fetch, which is more than the default `timeout`. But not every byte is progress, or a stuck job would never time out:

| bytes | count for |
| --- | --- |
| this host's downloads | its workers that are behind |
| any host's downloads | all, while the job has too few members to step |
| any host's writes to where steps are saved | all, while a step or a snapshot is being saved, unless one of that host's writes has failed in the last 30 s |

The exception is there because a write that fails is sent again from its start, and a store that refuses every object would otherwise look busy for ever.

The sum also starts again when [members without samples take a step over](bugs/3602-takeover-makes-idle-members-time-out.md).

## Can the checks fail?
Three of the five tests in `tests/test_timeout.py` fail on the code before this change. The other two, of a slow `apply` and a slow body, only guard what was right.
`make planted` has `aborts-uncounted`, `no-error-for-aborts` and `first-abort-fails`.
