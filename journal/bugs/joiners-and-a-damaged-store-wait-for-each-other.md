# Joiners wait for a commit, and the commit for their snapshot

Status: open. The job stands still. No committed step is lost, but it is at risk meanwhile, as `status` says.

- **Found by** the simulator, on `bdb9b062`: `--always snapshots --trace 1506018792`.
- **How it showed.** Step 30 is committed and step 60 is agreed, on one host. The last member is killed. Two joiners load a state of step 58 from the host's memory, and replay to step 60. Then the store loses an object of the committed snapshot, which the host's disk still has.
  The job waits for a new snapshot, and none is ordered in the 20 s until the deadline.
- **Cause.** The trace shows that the joiners never ask to join, and never offer their state for a snapshot. By the code, a joiner with an uncommitted state from memory waits for its commit (`CatchUp::awaits_commit`), and nothing is committed until a new snapshot has repaired the store. Only members, or workers that offer their state, can save one. The lost slice is not put back from the disk either, since the loops have not ended (`store/restoring.rs`).
- **Fix.** None was tried, since the code was frozen. No run shows which command ends the wait.
- **Test.** `joiners_with_an_uncommitted_state_repair_a_damaged_store` in `crates/sim/tests/scripts/open_waits.rs` is expected to fail.
