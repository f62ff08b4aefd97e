# What a second review of recovery broke

Status: record.

An independent review listed the assumptions of the new recovery, and broke each on real processes. The protocol's rules held.
What failed were assumptions about the world around them, which the simulator shares. `tests/test_operator_mistakes.py` has each case.

| the code assumed | what happened | now |
| --- | --- | --- |
| Every coordinator reaches the same hosts and store. | One without the store's mount, or out of the hosts' reach, kept the office for ever beside a healthy standby. | It stops its pulse after 4 s (`handover.rs`). |
| A disk id names one disk. | Three copies of a directory counted as one witness. After a lost ledger the stale one was a quorum, and steps were redone. | A second live host with the same id is turned away. |
| A ledger that knows a leader has deposed it. | A run on a copy of `--dir` fenced the live run at once. | A ledger that lacks more than one record waits like a stranger's. |
| A newer generation is the operator's last word. | `instep recover` on a dropped host's directory took the live job from step 212 back to 20 when that host returned. | If the decision didn't know the ledger's record, there are two histories. |
| An operator gives up only a store that is gone. | With no member running, a sound store was given up with all of its steps. | Only a store that fails or is empty is given up. |
| The store that an operator names is the job's, or empty. | With an empty ledger, another job's store was taken over. | It is refused. |
| Every record in the store is ours. | After a mount was swapped, the scrub deleted another job's records by number. | It deletes only within the unbroken run that ends at its newest record. |
| Every request to a store ends. | A move that timed out, or one object that couldn't be deleted, stopped the scrub for the rest of the term. | Those requests are dropped. |
| Stepping down is free. | After `instep recover` without the flag, the job needed a quorum that it had not needed before. | That restart is trusted. |

## Options set aside
- **A new id for every copied directory,** by binding the id to an inode. A machine image keeps inodes, and a disk that is moved by
  copying must keep its id. So a copy that never runs beside its original still counts as that disk, come back old.
- **Handing over at a fixed pace.** An idle job with a store would gain a fence, which is never deleted, every 4 s. So turns double.

## What remains
A leader whose store is swapped for another job's goes on there if that job is not running and has fewer records. It deletes nothing
of that job, but its own records hide that job's until they are removed by hand.
