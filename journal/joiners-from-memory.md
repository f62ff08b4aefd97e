# Joiners from the members' memory

Status: current.

## The problem
A learner fetched the saved snapshot and then the whole log. Shards were both passed on to it and fetched by it, so a joiner whose link had 1.4 times the rate of the results was never admitted.
And when steps are committed by snapshot there is no log to catch up from.

## The options
| option | verdict |
| --- | --- |
| Only stop fetching what is being passed on | Built first (`live.rs`). The joiner still moves the snapshot and a log of up to twice its size, while new results arrive. |
| Order a new saved snapshot for each joiner | It goes through the store, which is the slow part at the real size. |
| Stop the job, and send the state | 15.8 GB for each loss. |
| Always copy from memory | It costs two steps more than a short log does, and the members a copy. |
| **Begin with the saved data, which measures the link, and ask the members if that saves more than two steps** | Chosen. |

Members copy their slices of step N while they compute step N + 1, as for a snapshot, and their hosts keep them: a *frozen state*. The joiner fetches it from all of them, and is passed every later result.

## What keeps it right
| danger | rule |
| --- | --- |
| A donor has drifted, and its clones outvote a healthy member. | The copy is loaded only once step N + 1 is agreed with that very hash. The joiner then replays that step itself, so its first vote is of its own computation. |
| A lone member has drifted, which only a replay would show. | While there is a log, a state is frozen only after a step with two members or more. Without a log, a snapshot is a copy of that member too. |
| Step N is given up by a new leader. | The host drops the copy, and a worker that has loaded it reloads, like any that has a step which was given up. |
| Promise 3 is about the step of admission, and not step N. | Nothing changes here: a newcomer hashes its whole state in its first step, which is agreed only if that equals the veterans' sum. |
| The loop has borrowed the state while it was copied. | The hash is wrong, nobody is blamed, and from then on the loop waits for the copy. |
| A host has a worker with uncommitted steps whose results it lacks, so it can't write their log. | While there is a log, the copy is loaded only once step N is committed. Without one it is loaded at once, and the worker follows the job, but is admitted only once step N is committed. |
| Donors or the joiner exceed `--memory`. | The window of uncommitted steps shrinks by a donor's share, and the state is frozen once that room is free. The joiner keeps only as many results as its budget has room for. |

The window always takes one step. So a lone donor with the least `--memory`, under `--save snapshots`, can exceed it by one step's results.

## What went wrong
- **The simulator's oracle took every load for a report that the step is committed,** and every state for proof that its host has the results. Both held only for saved snapshots.
- **A worker that started long after its host's others waited for ever.** The host still had the frozen state, the step that proves it was forgotten, and the waiting worker counted as a reason to keep it. A seed with commits by snapshot found that.
- **A joiner was admitted before its frozen step was committed.** We argued that this loses nothing, and changed the oracle. An independent review showed on real processes that a healthy member then reloads
  when the others and the leader are lost, which the manual rules out. So without a log, a join now waits for a commit, for up to two snapshots' time. A new leader that keeps steps which only a state has would end that wait.
- **The first version copied a lone member.** A reading against the design found it, and no test.
- **The hash of a large state was put on several threads twice,** in two places, and so on threads within threads. One was removed.
- **A host got the results only once its worker had loaded the state,** and it is admitted only after a whole step of that. With steps of 4 s, a run on a loaded machine lost a step that way. It now gets them once it expects to have caught up within two steps.

## Not built
The job doesn't slow down for a joiner whose link is too thin to catch up. `status` says so, with both rates. As a member, such a host would set the pace.

## Measured
On a quiet machine with 32 cores, with TLS. The changes were not timed one by one.

**A joiner on a capped link.** Four members take steps of 16 MiB in 412 ms, with a state of 48 MiB. The joiner's link has 440 Mbit/s, which is 1.35 times the results' rate. 759261fb never admitted it.

| | three runs | the aim |
| --- | --- | --- |
| from its start to the end of its first step, s | 6.5, 6.7, 6.4 | 7.9: twice state / (link - rate), and two steps |
| the members' steps while it catches up, ms | 409 to 415 | no longer |
| its first step, ms | 1,166, 1,777, 1,099 | |
| the steps after that, ms | 703 to 832 | |

So the members lose nothing to the copy, but the first step is 0.3 to 1.0 s longer than the next, where the aim was 0.25 s. The joiner can't begin it before the last step's results have crossed its link.
We did not trace the longest. The later steps are slow because a member must move 1.6 times the results, which this link can't do in a step's time.

**heavy.toml,** one run: goodput is 0.812, from about 0.65, and the aim is 0.90. A join stalls the members for 76 ms, from 0.3 to 2.6 s. The joiner is admitted after 13.7 s, from 22 to 42 s.
A step takes 4,532 ms on average for 4,000 of compute, which alone limits goodput to 0.88. Admission takes three steps and costs most of the rest: the download, one whole step as a listener, and the wait for a step's end.
