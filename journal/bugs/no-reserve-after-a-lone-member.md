# A spare's snapshot does not survive a restart if the last member had committed alone

**Status:** open. An independent tester found it on `a3e4464c`, and there was no time for a fix. `so_it_does_if_the_last_member_has_committed_alone` in `crates/sim/tests/scripts/removed_member.rs` is expected to fail.

**How it showed.** A job without a store had three members and a spare, as real processes.

1. Nothing reached the spare any more. One member was killed 0.2 s later, and another got a notice and left.
2. The third member committed alone for 2.5 s, and was then lost. The disks of all three were deleted.
3. The cut ended, and the spare replayed up to the step of the job's snapshot, such as 164 of 229.
4. After 25 s, the spare's host was killed and restarted with its disk.

`instep recover --accept-data-loss` then found no whole snapshot, and gave up every step. Only the steps after the spare's had to be lost.

| runs | result |
| --- | --- |
| As above | **Every step was given up,** in 3 of 3 runs. |
| Without the restart | The job went on from the spare's step, in 2 of 2 runs. |
| Without the notice, so that two members were left | The same, in the one run. |
| The spare's state stayed older than the snapshot, as in about half of the tries | The same, in one run with the restart and four without. |

**Likely cause.** This comes from the leader's log and the code, and was not traced. The leader orders a snapshot from the spare, which no commit record names while the later log is lost. It gives that snapshot up when the host is killed.
`due_reserve` in `coordinator/durability/lone_disk.rs` makes a snapshot that is not older than the job's a reserve only if it is contested, or if the job waits for a second host. There is no such wait once a piece has been committed with one copy.
If that is right, `--copies 1` or a second connected host may have the same effect. Neither was tried, nor was an older release.

**A fix to try.** Name the snapshot as the reserve whenever a needed piece is lost and no member has the state.

**What avoids it.** Use a store, or run `instep recover` before the spare's host is restarted.
