# The last host saved no reserve after a restart of the leader, or if it was a spare with a notice

Status: fixed.

**How it showed.** In the simulator, during an independent review of [the reserve](no-reserve-in-four-cases.md). In a job without a store, all hosts but one were lost with their disks.

- The leader restarted at the same moment. The last host had saved no reserve when it was killed 25 s later.
- The last host was a spare, and got a notice at the same moment. Its worker left within 10 ms.

In both cases `instep recover` gave up every committed step.

**Cause.** A leader that is still recovering orders no snapshot, and it waits for the absent hosts. A spare's worker left without waiting for anything to be saved.

**Fix.** A leader that has been starting for 3.5 s, and whose hosts' disks lack a piece, asks one host for a reserve (`coordinator/recovery/reserve.rs`). The host saves and proves it by itself, so that handovers
don't interrupt it (`host/own_reserve.rs`), and whichever coordinator leads then puts it in the ledger. A worker that waits in the middle of a step may have the state borrowed, so it is refused that step first.
If the worker has not heard of the last commit, the host writes that step's results from its memory too.

A spare whose disk lacks a piece stays after its notice until a later step shows that the members are alive, or its state is saved (`host/workers/last_copy.rs`). It goes on replaying meanwhile.
The leader orders a snapshot from such workers if the members are gone, and from a spare that can get its next step from nowhere.

**Test.** `the_last_host_saves_a_reserve_although_the_leader_restarts_with_the_wave` and `a_spare_that_is_left_alone_saves_a_reserve_before_it_obeys_its_own_notice` in
`crates/sim/tests/scripts/reserve.rs`, which fail without the fix. The scripts after them vary the moment and the loop. `tests/test_lone_host.py` restarts a real coordinator.

**Cost.** A message, and a field in a host's answer. Without a store, a spare leaves two steps after its notice. If no step runs, that takes 6 s or six steps' time, and as long as a snapshot is being written.

**Attempts that failed.** At first a spare applied nothing after its notice, so its reserve lacked a step that was committed before the wave (`so_has_that_of_a_spare_whose_notice_came_before_it_could_apply_the_step`).
Writing that step's results beside the reserve failed, since the host lets go of them once no worker is to apply them.

**Review.** An independent review made the spare go on replaying, and found three more losses. A host that had not heard of the last commit record did not write that step beside its reserve
(`the_reserve_has_a_step_whose_record_only_the_lost_hosts_had_heard_of`). A spare that had missed the newest step saved nothing, so the whole job was lost with that step
(`a_spare_that_can_not_get_the_newest_step_saves_the_one_before`). And [an older snapshot could displace the reserve](older-snapshot-displaces-the-reserve.md). All three are fixed. No reserve was saved of a spare that had drifted,
and a spare's worker left within 10 s of its notice although no step ran or no leader answered. A step whose results were only on the lost hosts is still lost.
A further review read the stay of a spare and the steps that are written beside its reserve, and tried a notice together with a stop. It found nothing.
