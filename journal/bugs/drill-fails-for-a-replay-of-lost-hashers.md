# A healthy member replayed for lost hashers, and the drill failed the run

Status: fixed.

**How it showed.** `instep drill workloads/waves.toml --seed 9102`, on a loaded machine, ended with "h47w0 had to reload under no fault". Three quarters of the hosts had vanished before they reported their hashes.

**Cause.** Among twelve or more hosts, a loop got its state when only its own share was hashed. Only a replay could then supply the hash of a block whose hashers were lost. That broke promise D7, and the checker was right.

**Fix.** [That rule is gone](../audit-off-the-path.md). The drill's checker is unchanged.

**Test.** `nobody_replays_a_result_whose_hashers_are_lost` and `one_member_of_each_host_hashes_a_small_result_whole_and_nobody_replays_after_a_mass_loss` in `crates/sim/tests/scripts/uncovered_results.rs`.

On real processes, the three jobs of the check of the promises that lose their hashers broke nothing and needed no excuse.
The first run of seed 9102 after the fix had no reload, but **failed as hung,** on a machine with a load of 335. Its etcd lost its leader, its store gave no answer for up to 24 s, and six leaders stepped down in turn.
The next, [on a quiet machine](../runs/figures-width.md#wavestoml-with-seed-9102), passed without a reload or a replay.

**Cost.** About 2 ms of the main job's step, and 15 ms of medium.toml's.
