# A rescue snapshot that is no longer needed blocks a kept step

Status: fixed. The job stood still, and no committed step was lost.

- **Found by** the simulator, on `bdb9b062`: `--always kept --trace 1507007373`.
- **How it showed.** A job without a store has `--copies 1` and `--keep-every 2`. The only member's host is lost, with the snapshot of step 16 and an unfinished one of step 18. The leader asks a removed worker for its state of step 14, as a last copy, and that worker's disk is slow. Meanwhile the lost host returns, and both workers replay to step 18 and become members.
  They wait for a snapshot of step 18, which is not ordered in the 20 s until the deadline. `status` names that wait, with the earlier failure as its reason.
- **Cause.** The snapshot of step 14 is written, and then never ends, so no other can begin. By the code, no commit record may name it, since the job has a later one. Only a new reserve in the ledger would end it (`Snapshots::handle_reserved`), and none is written, since the ledger has a newer reserve whose host has just returned.
- **Fix.** Such a snapshot is dropped once a reserve that is at least as new is here.
- **Test.** `a_rescue_snapshot_that_is_no_longer_needed_makes_way_for_a_kept_step` in `crates/sim/tests/scripts/open_waits.rs`.
- **Cost.** None.
