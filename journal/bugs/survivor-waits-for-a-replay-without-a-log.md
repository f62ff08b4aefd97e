# Under `--save-every`, a sole survivor waits for a replay that can't come

Status: open. It costs about 10 s, and no committed step.

- **Found by** the simulator, on `bdb9b062`: `--always save-every --trace 1500003861`. Seed 1500015549 has the same two waits.
- **How it showed.** After a takeover wait of 10 s, one member is left with nine uncommitted steps, and nobody confirms its hash. Six joiners have loaded the snapshot. The leader waits 12 s before it gives those steps up, and the two waits pass the simulator's deadline. With a longer one, the job goes on from the snapshot and the run passes.
- **Cause.** The leader waits for a joiner to replay the step and confirm it, until none has made progress for 10 s (`integrity/second_opinion.rs`). These steps are in no log. That cause was read, and fits the length of the wait.
- **Fix.** None was tried, since the code was frozen. A worker that lacks an unlogged step should not be awaited.
- **Test.** The first seed is expected to fail in `crates/sim/tests/seeds.rs`.
