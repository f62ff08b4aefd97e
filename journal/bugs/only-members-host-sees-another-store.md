# Commits stand still while the only members' host sees another store

Status: open. No committed step is lost, but the wait lasts as long as the fault.

- **Found by** the simulator, on `bdb9b062`: `--always snapshots --trace 1506002734`.
- **How it showed.** The only host with members has another store mounted under the job's URL for 113 s. A second host can use the store, and its two learners follow the job, but are never admitted. Steps 5 to 135 are agreed and not committed, until the window is full. The leader warns that the first host can't use the store, and `status` waits for "a host that has step 5 and can write to the store". With a longer deadline, the first host is restarted, those steps are given up, and the run passes.
- **Cause.** The second host doesn't hold the log from step 5, and it is asked for no snapshot, although its workers have applied step 135. Steps that no host can save are given up after 10 s only [under `--save-every`](../save-every.md) (`durability/log/stranded.rs`). Why the learners were not admitted was not traced. One of them was aside for the first minute.
- **Fix.** None was tried, since the code was frozen. The rule for unlogged steps could hold for all steps, or the learners could save the snapshot, which would give nothing up.
- **Test.** That seed is expected to fail in `crates/sim/tests/seeds.rs`.
