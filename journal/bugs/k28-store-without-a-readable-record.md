# K28: A leader fenced another job's store whose records were all damaged

Status: fixed. A deletion that is on its way while the store is given to another job is [still open](l5-l9-l10-l12-l15-no-evidence-is-left.md).

**How it showed.** A store is emptied, another job is created there, and that job's records are damaged. The first job's next leader put its fence there, and so took the store over.
A sweep of the simulator found it.

**Cause.** Only a record's contents say whose it is. The leader waited for a store without records, but took one with only damaged records for its own.

**Fix.** A store is fenced only once a record has been read there. Otherwise the leader waits, says that the store may be another job's, and names `instep recover`.

**Test.** `a_store_in_which_no_record_can_be_read_is_not_fenced_since_it_may_be_another_jobs` in `crates/sim/tests/scripts/lost_records.rs`, which fails without the fix.
The script after it shows that the command costs no step.

**Cost.** If every record in a job's own store is damaged when a leader starts, the job waits for `instep recover --accept-data-loss`. Before, it went on from the ledger and the hosts.

**Review.** An independent review read the change and ran its scripts, and found no way to this wait without a damaged record. An empty store doesn't cause it.
