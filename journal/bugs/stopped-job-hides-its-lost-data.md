# A stopped job that has lost every disk doesn't say so

Status: open. The loss is one that a job without a store doesn't survive.

- **Found by** the simulator, on `bdb9b062`: `--always steered --trace 1501012745`.
- **How it showed.** A job without a store is stopped, and all of its hosts are replaced by empty ones. Their workers can't get the last step, and are started again every 10 s. `instep resume` stays pending for two minutes, and `status` names no wait, although only `instep recover` can help. A deadline that is five minutes longer changes nothing.
- **Cause.** This was read, and not tested. A resume waits until the loops have ended (`finish::have_loops_ended`), and `status` names few waits of a job that is over. Which of its conditions fails here was not traced.
- **Fix.** None was tried, since the code was frozen.
- **Test.** A change of timing has hidden it in that seed. Seed 1501026856 shows it, and is expected to fail in `crates/sim/tests/seeds.rs`.
