# K35: Without a store, an export fails if the job logs six times the state while it reads

**Status:** open. The snapshots that pass during an export [no longer count](710-slow-download-starts-again.md), but the log does.

**How it showed.** By reading. With 5.26 GB a step, 15.8 GB of state and three steps a second, the hold of `instep export --join` ends after a few seconds. The export starts again, and
in the end fails with an error. It never writes a wrong file.

**Cause.** Disks are trimmed by step, so an export holds the step of its snapshot, and with it all of the log since.

**Fix.** None was tried. Hosts would have to be told which snapshots to spare when they trim. An export with `--dir`, or of a job with a store, is not affected.

**Test.** `without_a_store_an_export_keeps_its_snapshot_however_much_the_job_logs` in `crates/protocol/src/coordinator/durability/retention/holds.rs`, which is expected to fail.

**Cost.** None.
