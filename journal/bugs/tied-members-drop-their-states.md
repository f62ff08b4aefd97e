# Tied or disputed members drop their states although the saved data is lost

Status: fixed. This is the rest of [L7's kind](log-lost-during-a-replay.md).

**How it showed.** In the simulator, one of two members drifts in step 6, and the store and both disks lose the saved data. Both workers were told to load the state anew.
`instep recover` then gave up all six committed steps, although a running worker had the right state. So it did if a result of three members was disputed, and two of them died before the majority was counted.
A first script deleted only the store's snapshot, and passed without any fix, since the hosts' disks have copies.

**Cause.** Only a sole survivor's replay had a trial read before it. After `ToHost::Tied` or `JobState::must_replay`, the host no longer counts the worker's state, even before any load has replaced it.

**Fix.**

- At a tie, a host of the tied workers does the trial read first (`integrity/tie.rs`), and keeps the data for the others. All keep their states meanwhile, and `instep status` says to stop the host that is not trusted.
- The hashes of a dispute go into the ledger as a `Contest`. If fewer than two veterans are left before the dispute is decided, it becomes that contest, which already has a trial read and a way out through `instep recover`. No saved type changes.

Making every dispute a contest from the start was considered and not built: each drift among hundreds of members would wait for a read of the whole state, although a majority decides it without one.

**Test.** `crates/sim/tests/scripts/tied_members.rs`. Four of its scripts were seen to fail without the fix, three of them with all committed steps given up.

**Cost.** One more ledger entry for each dispute, with the members' hashes. A tie waits for one host's read, which that host's own load then reuses. While a tie in a job's last step waits, the last snapshot is tried again and again. None of this was measured.

## The rule that covers the other cases
The leader's reads left five ways to lose the steps, each shown by a script:

- a spare disputes the only member under `--max-workers 1`;
- workers tie again after a replay was ordered, on hosts that never did a trial read;
- the leader and the other members die between the dispute's entry and that of its hashes;
- a paused member wakes after the replay was ordered, and the host that had read the data is gone;
- the tie is in the last step, and the workers exit at their `timeout`.

**Cause.** The leader decided when a state could be dropped, from one host's read at one moment. Every other path to `must_replay` was a hole.

| option | verdict |
| --- | --- |
| add a read to each path in the leader | It can't cover the member that wakes later, and the next new path would be a hole again. |
| the host that drops a state checks | Chosen. It is the one place where such a state is dropped, and that host needs the data for the load anyway. |

**Fix.** A host drops a disputed or tied state only once it has all that rebuilds it (`host/workers/doubt.rs`). Until then the worker takes no step, gives no snapshot and is not released.
`instep status` names those hosts. If just one is left, `instep recover` ends the dispute and keeps its state.
While a leader says that nobody knows whose state is right, the `timeout` of a worker that has a candidate doesn't run. A notice is still obeyed.

The leader's reads stay. They keep the workers members, so that one which returns can still make a majority, and one with a notice can still save a reserve.

**Test.** The last five scripts in `tied_members.rs`. The simulated worker now waits on if it was told of progress within the last second. It used to leave after 30 s whatever it was told, which the library never did.

**Cost.** Each host of a tied worker reads the whole log before its replay begins, where all but one used to read and replay at once. This was not measured.

**Limits.** Without any coordinator the `timeout` runs as ever. If both sides of a tie are on one host, stopping a host can't choose between them, so they keep their states until the saved data is back.

## A takeover during a tie
A host forgot that its worker was tied as soon as a new leader welcomed it, since that leader would find the tie again. But it would not if the other side missed the takeover, and the drifted side could then be believed.
A host now remembers a tie until the result's hash is saved, its worker has replayed, or `instep recover` finds no other side (`ToHost::ForgetTies`).
The script `the_drifted_side_of_a_tie_is_not_believed_because_the_other_misses_a_takeover` fails with the old rule, which `make planted` puts back as `tie-forgotten-at-a-takeover`.
