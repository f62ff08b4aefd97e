# Checking a replay against a hash of the whole state

Status: current.

## What was wrong
A commit carried the members' hash of one rotating window, a 256th of the state, and a replay was checked against that. A
newcomer's whole state was compared only with the other members'. After a blackout everybody is a newcomer, and all who
make the same mistake agree. An independent review restarted a job that had 64 MiB of frozen state and 32 bytes of
trained state with another learning rate. Fifty confirmed steps got other results, and the job ran on.

Our tests could not show it. Most of their states were a few blocks that all changed in every step, so any window was as good
as the whole, and a wrong joiner always met sound members.

## Who hashes what
| option | verdict |
| --- | --- |
| every member hashes everything in every step | 2 s a step at 15.8 GB, however many they are |
| a hash in each snapshot only | says nothing about the steps after it, which are the ones replayed |
| a share each, by one member | a drifted member would spoil the saved hash, and every later replay would fail |
| a share each, by two members, only every few steps | cheaper for small jobs, but the newest steps would have no hash |
| a share each, by two members, in every step | chosen, with [three from five hosts on](bugs/7201-stale-hosts-confirm-each-other.md) |

The sum goes into the commit. We first meant the shares to replace the window. But members that have the same share are
compared only with each other, so two that drift alike would never be found. The window stays, and is no longer saved.

Median steps in ms, before and after, two runs each, on a shared 32-core machine with a load of about 20. The state is frozen
but for 32 bytes. One core hashes about 8 GB/s.

| workers | state | the step computes | before | after |
| --- | --- | --- | --- | --- |
| 1 | 4 KiB | nothing | 3.3, 3.1 | 2.9, 3.2 |
| 8 | 12 MiB | nothing | 4.4, 3.1 | 4.0, 4.0 |
| 1 | 64 MiB | nothing | 3.0, 2.3 | 11, 12 |
| 1 | 1 GiB | nothing | 3.2, 3.4 | 130, 131 |
| 2 | 1 GiB | nothing | 3.0, 7.3 | 137, 184 |
| 8 | 1 GiB | nothing | 4.2, 4.9 | 49, 48 |
| 1 | 1 GiB | one product with the frozen matrix | 85, 106 | 104, 126 |
| 2 | 1 GiB | the same | 137, 127 | 159, 133 |
| 1 | 1 GiB | for 300 ms | 304, 305 | 305, 304 |

Hashing has since [moved onto the step's path](bugs/303-503-loop-changes-the-state.md). At the time it ran beside the computation, so it was a floor under the step and not an addition to it. With up to three workers
the floor is one pass over the state. A real step reads its frozen weights at least once, so we accepted that. With 512
workers and 12 MiB a member hashes two blocks of 256 KiB where it hashed one, and sends its host one more small message.
That case is counted in a test, and was not timed.

Only a share's own bytes are read. But the Python front still copies a state that is on an accelerator, or not
contiguous, after every step.

## When a replay is compared
Hashing after every replayed step would cost the state's size times the log's length, and a wrong state stays wrong. So a worker
compares at the newest step, and at the last step of its own loop. A worker that follows a running job is at the newest step
every time, and with a large state would then never catch up. After its first comparison it therefore hashes at most
1 GB a second. Its first attempt compares it with the members in any case.

A worker whose state is found wrong also ignores the end of the job until it has loaded again. Otherwise a job with no samples
left would hand the user the wrong model and exit with 0.

## The last step
A step is applied after it is committed, so its own commit can't hold the hash of its result. The next commit does. If
everything dies in between, a replay is checked only up to the step before. That still tests `apply`, unless the last
step is the only one after the snapshot.

So members report their hashes of a result as soon as they have them, and the leader saves the sum in a commit record:
- For the first step after a snapshot, at once. A member hashes before it gives its receipt, so the hash is saved even if
  the worker dies with that receipt.
- For any other step, if no commit has followed within half a second, or sooner if a snapshot or a learner needs it.

**What remains.** Take a job that applies `f` at step N and loses every machine an instant later, and one that applies `g`,
which equals `f` on all earlier steps of the log. Their disks are the same, so no design can tell which of them a restart
with `f` continues. Only a write between `apply` and the receipt would, and it would add a round trip and a sync to every step.
That write is now made, but is not waited for. So the last step's result goes unchecked if
the hosts or the leader die before the entry is saved: milliseconds after the first step behind a snapshot, and half a
second and one hash after any other. It is also missing if a share's second member dies.

A worker that was following the members, with a state too large to hash in each step, may outlive them all. The steps since its
last comparison then used to stay unchecked, unless the last one's hash was saved. A script showed what that means: a spare of
15 GiB drifted, the two members died, and it committed steps from the wrong state. Hashing at once is no help, since the newest saved
hash is of the state before the last step. So such a worker now loads the state again (`StateChecks::is_beyond_checking`). At 15.8 GB
that costs one restore, and only when every member is lost at once. If the saved data is lost too, the job waits for its operator,
although the worker's state was probably right. Without a store, such a worker now [stays a step behind](bugs/spare-drops-an-unchecked-state.md), where it can always be checked.

If receipts come to trail the steps, a commit record can carry the hash of its own last result, which would close that gap.

## Drifting again and again
A worker used to count only failed replays in a row, and one committed step reset the count. Replicas that diverged in every
step were all reloaded in every step, and the job "finished". Now the host counts every time that a worker is found wrong, and
never resets. At the third the worker gets `StateMismatch` and is not restarted, and its host exits with 1 even if the
program catches the error. The host counts, and not the worker, so that the launcher knows before the process exits.

We considered ending the whole job from the leader. Then one machine with bad memory could end it. As it is, a minority that
drifts hurts only its own hosts, and without a majority all workers are reloaded together and so fail together.

### A tie
Two members that differ, with no saved hash, are both loaded anew. Both used to be charged with a drift, so a host with bad memory ended its
healthy partner at the third flip. An independent review showed it with real processes.

| option | verdict |
| --- | --- |
| charge nobody for a tie | two workers that always drift would reload in every step, for ever |
| each compares its replay with its own old hash | the replay may start from a later snapshot, and never pass that step |
| the host keeps the old hash, and compares it with the one that is next saved for that step | chosen. It needs no further hashing |

If the replays tie again, no hash is ever saved. A worker whose two results of that step differ from each other is then charged. Workers that each repeat their
own result can't be told apart, and are all given up at the sixth tie.

## Whether the tests can fail
In the simulator's second series, some workers get one word wrong in one replayed step. With the comparison taken out, 539
of 2,000 seeds fail. It does not catch the loss of the comparison at the end of a loop; a scripted test and one with real
processes do.

## A check counts when it is answered
A host used to count a state as checked when it sent `Verify`, and relied on the worker to handle that before anything else. The worker has
three calls that take messages out of order. One of them let a snapshot overtake the check, and a wrong replay was saved (seed 90212559 on `aa33e57`).

| option | verdict |
| --- | --- |
| keep the order in each of those calls | It was the first fix. Every later call would have to remember it, and inside an attempt the request was dropped. |
| answer with the step | An answer may cross a `Load`, and would then vouch for a second replay of the same step. |
| answer with the request's number | Chosen. Until then the worker is offered no step, is used for no snapshot, and is not released. |

It costs one exchange on a local socket, beside a hash of the whole state. A worker that can't make the comparison says so, and loads the state again.
Members that end a job together now make the last check too. They used to rely on the last snapshot, which is not taken again if that step has one.

The answers showed a second fault at once, in 7 of 19,200 seeds. A worker whose loop ended right after a `Load` had not reported that step, and its
host went by a report from before the load. So it asked about the wrong step, and the check was skipped in silence. A worker now names its step when it rests.

## A dispute that outlives one side
This was the first rule. [A dispute now goes into the ledger](bugs/702-lone-member-is-believed.md).

An independent review found this by reading. Two members report different hashes of a step's result, and the leader saves neither. The next step would
have both replay. But if one dies first, the other is a lone member and was believed, although the leader had seen it contradicted.

Now the last member of a step loads the state again if everyone else who reported a hash of the whole result differs from it, just as in a tie. A learner's
hash disputes nothing, since a faulty replay must not cost the job its only copy in memory. The first form also counted a member that had been removed for its
drift, and an existing script showed the needless reload. So a finding of who has drifted now settles the dispute.

If the other dies before its host has reported, which takes half a second, the leader has seen nothing. [The survivor now replays that step too](bugs/drift-that-nobody-else-has-hashed.md).
