# Model checking, and an independent review

## The problem
The simulator samples schedules. The rules for commits, fencing and the cursor fail in windows one message wide, which
a sample can miss. `crates/model` tries every order in a small cluster, with stateright, on the real `Coordinator`,
`Host` and `Record`. A separate specification would check what we meant, not what we wrote, so only
[recovery](#two-abstract-models-for-recovery), which is too large for this, has one.

## The model
Two coordinators share a ledger; two hosts have a worker each. The job starts in one fixed order up to step 1. After
that, each of these may come at any moment: a message on one of eight ordered wires, a worker's `commit`, a round's
result, one write's sync, an append reaching the ledger, its answer reaching the author, a timeout, or a fault from the
scenario's budget. A leader's routine reads are never answered, so a deposed one goes on until an append fails.

Six rules hold in every state (`oracle.rs`): one commit a step; none before every keeper has synced; no append by a
deposed leader; workers' verdicts are the ledger's; the samples summed are exactly the cursor's; a cold leader loses no
commit. Every path must also end with all steps committed, or a blackout settled. Each test names the states that it
must reach, such as a fully voted commit that is fenced, so that it can't pass by never getting there.

Three things keep it small. None was measured against its absence.
- **Time.** The machines keep timestamps, so a tick as a move would never repeat a state. A coordinator's clock stands
  still, except in a wait that runs until a timer makes it act. A wait that ends in nothing is no move.
- **Keys.** A machine's key is the hash of its derived `Debug`, which takes in new fields unasked. Keys have 64 bits,
  so "every state" is up to a collision.
- **A memo.** Each pair of machine state and input is run once. The cluster's state is shared pointers and keys.

| faults | steps | states |
| --- | --- | --- |
| a takeover, the old leader going on | 2 | 2,268,802 |
| the same by a cold standby, which surveys | 1 | 283,906 |
| a host lost | 2 | 154,849 |
| the same under a global batch | 2 | 148,948 |
| a live host removed for silence | 2 | 155,856 |
| a connection loses its messages | 1 | 35,618 |
| a write fails | 1 | 11,006 |
| a blackout, the ledger back at any length, appends landing late | 2 | 5,254 |
| a removal, then such a blackout | 1 | 43,271 |
| a silence and a broken connection | 1 | 3,057,772 |
| a silence and a takeover | 1 | 15,592,024 |

`cargo test -p instep-model --test rules` took 29 s pinned to four cores of a busy machine; the last two rows need `--ignored`.
Counts move whenever the machines do. A takeover with a lost host did not end in 240 s, nor one with a broken
connection in 330 s. Neither had found anything, and neither is kept.

## Would it notice?
Six flaws are switched on at the machines' edges, as tests. The shortest counterexamples:

| flaw | rule broken | moves |
| --- | --- | --- |
| the ledger appends without comparing | fencing; one commit a step | 19; 45 |
| the leader tells before the ledger answers | verdicts | 20 |
| a host votes before its sync | synced | 20 |
| one vote counts for all | synced | 19 |
| a worker carries gradients of other samples | cursor | 16 |
| a cold leader hears of nothing past the ledger's end | no commit lost | 16 |

Eleven more were made once, by editing `crates/protocol`. The default tests caught nine: a vote that ignores unsaved
writes, a failed write counted as saved, a refused append enacted, reports of old attempts believed, owed samples
forgotten, any hand carried, hands kept across a commit, a survey that doesn't look for shards, and a host that obeys
any link. Two need a pair of faults. A verdict by step instead of by attempt is caught by the `--ignored` silence with a
broken connection. A deposed leader's welcome accepted was caught only by the search that is too large to keep.

## What it showed
No rule is broken under one fault. Two guarantees are narrower than they sound:
- **A refusal can be forgotten.** An attempt is sealed and logged, then voided, and a worker is told. Then every
  machine loses power *and* the ledger comes back without the voiding entry. The cold leader commits that attempt.
  The first oracle forbade this, and all five pairs of a fault with a blackout broke it. On the disks, such an attempt
  looks like one that was reported, which must be kept. No step or sample is doubled or lost, and whoever heard the
  refusal is dead. Closing the gap would put a sync before every refusal. The oracle now excuses exactly the refusals
  that the ledger has lost in a blackout, and a test requires that state to be reached. `docs/promises.md` lists it.
- **A cold leader may commit a step of which one copy is synced**, since a keeper that lacks it may have an old disk.
  The rule for a survey's commits is therefore "readable", not "on every keeper".

Not modelled: the store, compaction, old host disks, mismatches, more than one round or one worker a host, a last
round that is announced beforehand, what follows a blackout's survey, and the shells. The worker is the real machine.

## Two abstract models, for recovery
Recovery's faults need three to five hosts, several leaders and a rollback in one history. The real machines exhaust
the checker with two hosts and two faults, so the design of recovery has two small models of its own. They check what we
meant, and the simulator checks what we wrote. The one for a job without a store is in [quorum-rule.md](quorum-rule.md).

`crates/model/src/fence` is for a job with a store. A leader may pause between any two requests, and never learns from
its ledger that it was deposed. Its term comes from a shared ledger or a fresh one. A put whose outcome is unknown may land
at any later time, and so may a delete. A listing is not a snapshot: it visits one sequence number at a time. Three
properties hold in every state: all receipts lie on one chain, the newest record has every step with a receipt, and the
newest record's data is in the store.

| leaders | takeovers | steps | unknown outcomes | states |
| --- | --- | --- | --- | --- |
| 2 | 1 | 4 | 1 | 429,202 |
| 3 | 2 | 3 | 1 | 962,559 |
| 3 | 3 | 2 | 2 | 3,411,871 (`--ignored`) |
| 3 | 2 | 4 | 1 | 18,183,021 (`--ignored`) |

Each clause has a test that removes it. A is the old leader, and B the new one.

| clause | what happens without it |
| --- | --- |
| the second listing | B reads record 0 and pauses. A writes on and deletes records 1 and 2. B fences at 1 and commits at 2. |
| that listing ascends | B's listing passes number 3, A writes 3 and deletes 2, and the listing passes 2. B sees nothing higher. |
| fences are never deleted | B deletes its fence, and A commits at that number. |
| the newest record is never deleted | B fences where A's last record was, and redoes its step. |
| put-if-absent | A overwrites B's fence. |
| data of a later term is never deleted | A deletes B's data, which A's own last record doesn't name. |
| B's term is above the adopted record's | B has a low term from a fresh ledger, so the previous clause doesn't protect it. |
| data in flight is never deleted | A leader deletes the data of the record that it then commits. |
| an unknown outcome is retried | The leader deletes the data of a record that has landed. |
| a leader deletes nothing after a conflict | A's put lands unseen, B adopts it and deletes the record, and a third leader's late fence fills the gap. A's retry meets that fence, and A deletes data that B needs. |

The second, the seventh and the last row were not in the design before it was modelled. The second matters in practice: S3 lists
keys in ascending order, but `readdir` has no order, and keys that sort newest first would break it on S3 too.

Not modelled: a store that loses or rolls back objects, generations, and the wait before taking over from a leader on
another ledger, which serves progress and not safety.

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
