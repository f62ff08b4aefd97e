# A pause lowers the number of copies

Status: open.

**Found by** an independent review of saved data. It was also known as KL9.

**How it showed.** Three of five hosts paused for a second, and the steps of that time were confirmed with two copies. A blackout that lost those two disks lost the job. A host that returned from a pause also deleted its snapshot before it had another.

**Cause.** A host stopped counting after 0.25 s of silence, and every host trimmed its disk by the newest record, whether or not that had all of its copies.

**Fix.** A job of n hosts survives fewer than k lost disks, where k is `--copies` or half of n rounded up. Nothing is now committed on fewer than k disks, and a silent witness counts towards n for 40 s. Any new host ends the wait, and `status` gives the reason.
A host that returns keeps its older snapshot until the newest has all its copies, unless it needs the room.

| option | outcome |
| --- | --- |
| Always wait for `--copies` copies | Not built. One paused host would stop a job of three, which survives only one lost disk anyway. |
| Wait for k without a limit | Not built. After a wave of losses the survivors' memory is often the only whole state, and no operator may be there. |
| Count hosts whose links have closed | Not built. Those are known to be gone, so every wave of kills would cost 40 s. |
| Wait for k while hosts have been silent for less than 40 s | Chosen. |

**Test.** Scenarios 1252 and 43 in tests/attacks, and `crates/sim/tests/scripts/lost_copies.rs`.

**Cost.** With the default three copies, a job of five or more hosts that is left with two in silence commits nothing for 40 s, unless a host comes. After that, or once the others' links have closed, it is a job of two hosts, and `survives` says so.

**One later failure is not traced.** In one whole run of the tests, the second case found that the returning host had lost a file of its old snapshot, and that its disk could not be exported. The other two hosts had the job, so no step was lost.
It had passed in three whole runs under more load, and the 20 runs that ended while looking for the cause passed too. The logs don't say why a state is released. By reading, either the host's 250 MB were short of room for another snapshot, which the rule allows,
or the leader judged the copies before it counted the returning host. Both conditions are those of 594fb2cb. The next step is to log the reason in `last_state::may_leave_disk`.
