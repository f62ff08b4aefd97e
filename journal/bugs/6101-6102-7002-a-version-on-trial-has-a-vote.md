# A version on trial won mismatches, ended every host, and passed with NaN

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Three new workers that submitted one more tensor made two old ones fail (6101). One new worker's mistake in its third step made every host exit with 3 (6102). A version whose gradients were all NaN replaced the old hosts (7002).
- **Cause.** Only the comparison of hashes knew of trials. A mistake was taken for one of every member's program, and skipped steps counted towards a trial.
- **Fix.** [Every verdict counts only voters](../votes.md). A mistake ends all workers only if no voter has another version, and only finite steps count.
- **Test.** Scenarios 6101, 6102 and 7002, crates/sim/tests/scripts/votes.rs, and the simulator's `--always bad-version`.
- **Cost.** A trial takes one more step. A job that loses all old members during a trial waits for 15 or 35 s. The ledger has five new fields.
