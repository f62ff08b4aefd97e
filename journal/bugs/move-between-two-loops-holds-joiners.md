# `instep store --none` between two loops holds the joiners for 20 s

Status: open. No step is lost.

- **Found by** the simulator, on `bdb9b062`: `--always kept,snapshots --trace 1508000750`.
- **How it showed.** Five members on three hosts have begun their second loop, and `--min-workers` is 6. `instep store --none` is run, and then a fourth host comes. Its workers are held at the end of their first loop for 20 s, and the command is refused, since "only one host has come". With a longer deadline, the job then goes on and the run passes.
- **Cause.** A job stays `finished` until it takes a further step. So the move gathers hosts as for an ended job, and counts only workers whose loop has ended (`store/gathering.rs`). [A departing host was held](departing-host-of-a-resumed-job.md) for the same reason.
- **Fix.** None was tried, since the code was frozen. Members that are in a loop can save the snapshot, so the move need not wait.
- **Test.** That seed is expected to fail in `crates/sim/tests/seeds.rs`.
