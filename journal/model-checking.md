# Model checking, and an independent review

Status: current.

## The problem
The simulator samples schedules. The rules for commits, fencing and the cursor fail in windows one message wide, which
a sample can miss. `crates/model` tries every order in a small cluster, with stateright, on the real `Coordinator`,
`Host` and `Record`. A separate specification would check what we meant, not what we wrote, so only
recovery, which is too large for this, has one.

## The model
Two coordinators share a ledger; two hosts have a worker each, and the job has no store. It is created with `init`, and
runs in one fixed order up to step 1. After that, each of these may come at any moment: a message on one of eight ordered
wires, a worker's `commit`, a round's result, the sync of a part, a commit record or a promise, an append reaching the
ledger, its answer reaching the author, a timeout, or a fault from the scenario's budget. A leader's routine reads never
show anything new, so a deposed one goes on until an append fails.

Seven rules hold in every state (`oracle.rs`):
- No step is agreed or committed under two attempts.
- A step is agreed only when every host has its results.
- A commit record names only what every replica host has synced, and is announced only when every witness has synced it.
- A deposed leader appends nothing.
- Workers apply committed steps and nothing else, and no attempt that a worker saw refused is agreed.
- The samples summed are exactly the cursor's.
- A new leader loses no committed step, and no agreed step that a host still holds.

The oracle counts a step as committed from the last witness's sync, whether or not anybody has been told. Every path must
also end with all steps committed, or a blackout settled. Each test names the states that it must reach, such as a saved
step whose commit record is fenced, so that it can't pass by never getting there.

Five things keep it small. The first three were not measured against their absence.
- **Time.** The machines keep timestamps, so a tick as a move would never repeat a state. A coordinator's clock stands
  still, except in a wait that runs until a timer makes it act. A wait that ends in nothing is no move.
- **Keys.** A machine's key is the hash of its derived `Debug`, which takes in new fields unasked. Keys have 64 bits,
  so "every state" is up to a collision.
- **A memo.** Each pair of machine state and input is run once. The cluster's state is shared pointers and keys.
- **Timings are left out of the keys.** A leader's traces remember the order in which hosts voted, and decide nothing.
  Without them, two steps with no fault have 405 states instead of 4,954, and the cold takeover 278,096 instead of 1,283,020.
- **Timers about saving are a fault.** Commit records brought timers that leave out a slow disk or confirm the last
  record. Each moment at which one fires makes another ledger, and such paths never meet again. With all of them free, the
  search for a lost host did not end in 20 s, nor that for a lost connection in 15 s. With only the long ones held back, a lost
  host had 2,827,380 states. Now a timer that writes a record, a part or a snapshot may overtake messages and syncs only
  as often as the scenario's `stalls` allow. Timers that remove a member or start a round are free, as before.

| faults | steps | states | before commit records |
| --- | --- | --- | --- |
| a takeover, the old leader going on | 2 | 607,435 | 2,268,802 |
| the same by a cold standby | 1 | 245,226 | 290,704 |
| a host lost | 2 | 151,063 | 167,102 |
| the same under a global batch | 2 | 150,083 | 160,324 |
| a host lost, and a timer overtakes saving | 1 | 141,466 | |
| a timer gives up on a slow disk, with one copy; keeps it, with two | 2 | 20,298; 7,650 | |
| a timer overtakes saving, and a connection is lost; a write fails; all lose power | 1 | 542,270; 12,796; 37,880 | |
| a live host removed for silence | 2 | 1,890,910 | 192,026 |
| a connection loses its messages | 1 | 11,494 | 36,340 |
| a part or a commit record fails to be written | 1 | 960 | 11,148 |
| a blackout, the ledger back at any length, appends landing late; then the job finishes | 2 | 18,511 | 5,254 |
| a removal, then such a blackout | 1 | 742,254 | 47,181 |

`cargo test -p instep-model --test rules` took 27 s pinned to four cores of a busy machine, and 18 s before commit records.
Counts move whenever the machines do. Larger searches need `--ignored`:

| faults | steps | outcome |
| --- | --- | --- |
| a removal, a blackout, and then the job finishes | 1 | 752,003 states |
| a silence and a broken connection | 1 | 5,220,325 states |
| a silence and a takeover | 1 | no verdict in 420 s; it had 15,592,024 states before commit records |
| a host lost, and two timers overtake saving | 1 | 1,559,520 states |
| a takeover, and a timer overtakes saving | 1 | 16,516,561 states |

With four such timers the search had no verdict in 200 s, and with two steps as well it outgrew 16 GB.

## Would it notice?
Nine flaws are switched on at the machines' edges, as tests.

| flaw | rule broken |
| --- | --- |
| the ledger appends without comparing | fencing; one attempt a step |
| the leader tells before the ledger answers | verdicts |
| a host reports a part before its sync | synced |
| a host reports a commit record before its sync | synced |
| one vote counts for all | results before agreement |
| one copy of a part counts for all | synced |
| one witness counts for all | verdicts |
| a worker carries gradients of other samples | cursor |
| a cold leader hears of no record but the ledger's | no commit lost |

Before commit records, eleven more were made once, by editing `crates/protocol`. The default tests caught nine: a vote that
ignores unsaved writes, a failed write counted as saved, a refused append enacted, reports of old attempts believed, owed
samples forgotten, any hand carried, hands kept across a commit, a survey that doesn't look for shards, and a host that
obeys any link. Two needed a pair of faults: a verdict by step instead of by attempt, and a deposed leader's welcome accepted.

## What it showed
- **A timer decided where the job stood.** After a blackout the ledger came back with only the fence of `init`, which has no
  witnesses and so no quorum. The leader gave the hosts 250 ms to answer and then fenced at step 0, although both had said in
  their first message that they held the job. It now waits for every connected host that holds the job.
- **A slow disk and then a lost host stopped a job of two hosts.** The slow host was left out of the witnesses for 30 s. If the
  other was lost meanwhile, no new set could overlap the last. The survivor had the state and every record, and still waited for
  `instep recover`. A slow host is now left out only if `copies` witnesses remain.
- **A refusal can no longer be forgotten.** With prepare records on the disks, a cold leader could commit an attempt that a
  worker had seen refused, and the oracle had to excuse that. Now only a commit record counts, and the excuse is gone.

Not modelled: the store, compaction, old host disks, a rollback under running hosts, mismatches, more than one round or one
worker a host, other orders than one after a blackout's fence, and the shells. The worker is the real machine.

## An independent review
The runtime was read against the design by someone who had not written it, with most care for the races between an
agent's threads and with its workers. It found no way to a wrong sum, a doubled step or a false verdict. Fixed:
- Slices of a snapshot that was given up stayed in the worker's arena for good, as did the pages that slices share:
  up to 64 GiB a worker. The room of the snapshot before the last is now freed.
- A cold leader whose read overtook the answer to its own checkpoint took it for a rival's, and stepped down.
- After a failed `restore` the agent went on as if the state were loaded. The worker now leaves, as after `apply`.
- `mem::forget` on a job whose replica borrowed its arrays left threads reading freed memory, from safe code.
  `Replica` now requires `'static`.

Found by reading, and left:
- Each `Job` keeps its mappings (1.1 TiB of address space) and descriptors until the process ends, so that a stale
  array can't crash. One process can therefore join about a hundred times.
- The record's log is trimmed only by a snapshot, so it grows for as long as every snapshot fails.
