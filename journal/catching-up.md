# Joining without stalling anyone

Status: current.

## The problem
A learner that has replayed the newest step is a step behind again at the moment it is admitted, since admission rides on
the next commit. If it then fetches that step, everyone waits: tens of milliseconds with stand-ins, seconds at full size.

## Options, weighed on reasoning
| option | against |
| --- | --- |
| Fetch after admission | the stall above |
| Admit the host first with no workers | an epoch more for every join and pause |
| Owners send results to learners too | a hundred joiners put a hundred copies on an owner's critical path |
| **A commit names listeners, and one member forwards each finished shard to each** | one more copy for that member |

A round's buffer ends with its own signatures and is the same in memory and in the log, so a listener needs no catalogue
and hears nothing of rounds. A forwarded shard only fills a buffer that a fetch would otherwise fill, so losing one costs
time and nothing else. On the main job a fresh host's workers were members 0.54 s after their start (median; worst 0.64).

## Comparing states
Hashing 15.8 GB on every member for each join would cost seconds. The hash is instead a sum over blocks: a newcomer hashes
all of them while it computes, each veteran hashes a share, and the leader adds the shares. A disagreement doesn't say who
is wrong, so the step is run again with everyone hashing everything. Veterans then outweigh any number of newcomers, or a
hundred joiners with another CPU would evict the job. On a tie nobody is believed and all reload from the log.
That was not enough when nobody but newcomers is left: see [state-hash.md](state-hash.md).

## What went wrong
Workers of one host that were more than 12 steps apart made the host drop and re-ask the same fetch for ever, and the
answer to a dropped fetch could vouch for a new, blank buffer: a learner replayed zeros. The drill's checker caught it in
its first blackout. An answer now counts only for the fetch that is still wanted.

## Set aside
| option | why |
| --- | --- |
| No agent, every worker a peer | 16 times the sockets and bytes, and a paused worker takes its share of the exchange with it |
| Consensus among workers | spot fleets lose their majority |
| Save the state every step | three times the bytes of the log, and only after `apply` |
| Call a periodic checkpoint committed; or apply first and commit behind | steps are applied and then undone. The second would hide about 10 ms a step |
| Stop the job to copy state to a joiner; or wait out pauses | 15.8 GB every 12 s; 30 s of the fleet for one worker |
