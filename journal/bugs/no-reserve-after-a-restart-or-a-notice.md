# The last host saves no reserve after a restart of the leader, or if it is a spare with a notice

**Status:** open. No fix has been tried.

**How it showed.** In the simulator, during an independent review of [the reserve](no-reserve-in-four-cases.md). In a job without a store, all hosts but one were lost with their disks.

- The leader restarted at the same moment. The last host had saved no reserve when it was killed 25 s later.
- The last host was a spare, and got a notice at the same moment. Its worker left within 10 ms.

In both cases `instep recover` gave up every committed step.

**Cause.** A leader that is still recovering orders no snapshot, and it waits for the absent hosts. A spare's worker leaves without waiting for anything to be saved.

**Test.** `the_last_host_saves_a_reserve_although_the_leader_restarts_with_the_wave` and `a_spare_that_is_left_alone_saves_a_reserve_before_it_obeys_its_own_notice` in
`crates/sim/tests/scripts/reserve.rs`, which are expected to fail.
