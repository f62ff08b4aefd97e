# A dry run upgrades a job for good

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** After this version's `instep recover --dir`, without `--accept-data-loss`, 0.2.0 refused its own job.

**Cause.** `start_unless_running` (crates/cli/src/decide.rs) starts an ordinary leader, which writes a fence in the newest format.

**Fix.** A leader that was started for a dry run makes no fence, so the store and the commit records stay as they are. Its claim and the promise to it are still saved, and 0.2.0 can read those.
That alone was not enough, since the ledger's forecast has fields that 0.2.0 refuses. So the command keeps the forecast in a file in the directory instead.

**What is left.** If the ledger has a forecast already, it is still replaced there, since the old one would bind for ever. 0.2.0 then refuses that ledger if the new forecast [uses a later field](3601-dry-run-locks-the-last-release-out.md).

**Test.** Scenario 3203 in tests/attacks.

**Cost.** A dry run leaves a file `dry-run-*.json` in the job's directory.
