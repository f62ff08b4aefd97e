# K35: Without a store, an export fails if the job logs six times the state while it reads

Status: fixed.

**How it showed.** By reading. With 5.26 GB a step, 15.8 GB of state and three steps a second, the hold of `instep export --join` ends after a few seconds. The export starts again, and
in the end fails with an error. It never writes a wrong file. An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** Disks are trimmed by step, so an export holds the step of its snapshot, and with it all of the log since.

**Fix.** An export holds no step any more. Whenever it renews its hold, the leader tells the hosts which snapshots exports are reading, and their trims spare those for 15 s. A disk that fails still deletes them.

**Test.** `without_a_store_an_export_keeps_its_snapshot_however_much_the_job_logs` in `crates/sim/tests/scripts/retention.rs`, which fails without the fix.

**Cost.** One more message, `KeepSnapshots`, to each host every 2 s during an export.

**Review.** An independent review read the fix, and found nothing. It ran no case of its own.
