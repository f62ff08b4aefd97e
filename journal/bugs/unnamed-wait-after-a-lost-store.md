# An ended job that gives its lost store up names no wait

Status: open. The wait is right, and no step is lost.

- **Found by** the simulator, on `bdb9b062`: `--always save-every --trace 1500013359`.
- **How it showed.** A finished job of two hosts with `--copies 3` loses its store, and `instep store --none --accept-data-loss` gives that up. Its workers then stand for 20 s while `status` names no wait. With a longer deadline, they save the snapshot and exit, and the run passes.
- **Cause.** They wait for a third host, as `store/gathering.rs` says. [An earlier fix](unnamed-wait-for-hosts.md) names that wait only before a move. After a lost store it comes before the snapshot.
- **Fix.** None was tried, since the code was frozen.
- **Test.** That seed is expected to fail in `crates/sim/tests/seeds.rs`.
