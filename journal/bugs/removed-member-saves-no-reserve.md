# A member that had just been removed saved no reserve

**Status:** partly fixed. It is fixed for a worker whose notice comes before the others' loss is noticed, and open for one that has a later notice or none.

**How it showed.** A script of [the reserve](no-reserve-after-a-restart-or-a-notice.md) failed after an unrelated change had shifted its timing. In a job without a store, one host was removed as a
straggler, and the others took one more step and were lost with their disks. That host had a notice, and left at once with the only state. `instep recover` gave up every committed step.

**Cause.** Only a worker that had replayed its last step counted as a spare. One that had been removed, and had replayed nothing since, was taken for a member, whom the leader keeps.

**Fix.** A worker that was outside the membership before its notice stays as any spare does (`host/workers/last_copy.rs`). The steps that only the lost hosts had can't be saved.

**Test.** `so_does_a_member_that_was_removed_just_before_its_notice` in `crates/sim/tests/scripts/reserve.rs`, which fails without the fix.

**Cost.** Without a store, such a worker leaves up to two steps after its notice, or after 6 s if no step runs.

**Open.** Without a notice, such a worker is asked for no snapshot (`so_does_a_member_that_was_removed_and_has_no_notice`, which is expected to fail). Offering its state in that case too made
`without_a_store_a_cut_just_as_the_third_host_rejoins_does_not_keep_the_healthy_hosts_out` stand still, and was undone. Offering it only once the job has had no members for some seconds is left to try.
Nor is a state saved that is older than the job's newest snapshot.

**Review.** An independent review played nine variations in the simulator, each under `commit` and `advance`, with up to six timings, and with and without the fix. The test fails without it, and no variation got worse.
The fix also holds under `advance` and for a notice to the worker alone. In a healthy job the worker still leaves within 7 s, and a drifted worker's state was never taken for the job's. **But the fix is narrow.**
About 0.3 s after the others are lost, the leader admits the worker as the only member, although it can't fetch the newest step. It then orders snapshots of that step, which time out. A notice that comes after that
brings no reserve, and is not obeyed in 25 s (`so_does_a_member_that_was_removed_and_has_its_notice_a_second_later`, which is expected to fail). The case without a notice goes the same way, so that admission is the place to mend both.
Every step was also given up if the notice came before the removal, if the host was cut off from the leader too and got its notice meanwhile, or if the others had saved a newer snapshot.
The review found [another bug](recover-passes-over-the-reserve.md) on the way.
