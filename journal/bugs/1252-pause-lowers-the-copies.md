# A pause lowers the number of copies

Status: fixed.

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

**One later failure.** In one whole run of the tests, the second case found that the returning host had lost a file of its old snapshot. The other two hosts had the job, so no step was lost.
We suspected the leader's rule. The simulator showed another cause at its first try: a host kept its older state only when a leader *welcomed* it. The leader closes a silent link after 10 s, and before that a host that wakes
just reads the entries that have waited on its link. It then trimmed by the new record like any other host. So the scenario passes only if the new snapshot takes long enough to come, which we infer and did not see in its logs.

A host now also keeps its state when a record on an unbroken link names a snapshot that lacks its disk and has fewer copies than the one before (`Witness::keep_safer_state`). Three ways in which the leader released that state early are closed too:

| the leader took | for | now |
| --- | --- | --- |
| a disk whose write had hung for 5 s | one that needs room | Only a refused write counts, since no deletion ends a hang. The script met this next. |
| the room that was left while the new snapshot was being written | the room for that snapshot | It is not judged meanwhile. |
| a host that could not reach the others yet | one that needs no copy | It waits until it counts, or until there are `--copies` copies without it. |

The tests are `a_host_that_returns_from_a_pause_keeps_its_state_until_it_has_another` in `older_states.rs`, and those of `retention/last_state.rs`.
