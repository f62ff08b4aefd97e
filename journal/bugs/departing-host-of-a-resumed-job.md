# A departing host of a resumed job is held while snapshots repeat

Status: open. No step is lost.

- **Found by** the simulator, in one of 7,500 runs with an operator who stops and resumes the job.
- **How it showed.** A job without a store was resumed while a host was still leaving, and the others were fewer than `--min-workers`. The leader saved the same step again and again, and held that host for its last copy. The run ended after two minutes, and a host stays for ten at most.
- **Cause.** This was read, and not tested. Joiners that are too few leave the job `finished`, so `is_leaving_for_good` is false, and each new snapshot gets a copy on the departing host. That copy doesn't count, so another snapshot is ordered. A finished job that is run again should show the same.
- **Fix.** None was tried. `is_leaving_for_good` could also hold while a member is in a loop. Meanwhile, resume a job only once its hosts have exited.
- **Test.** `a_host_that_is_leaving_at_a_resume_is_let_go_although_the_others_are_too_few` in `crates/sim/tests/scripts/steering.rs` is expected to fail. The sweep showed it with `--always ending,steered --trace 100778`, which later changes may move.
