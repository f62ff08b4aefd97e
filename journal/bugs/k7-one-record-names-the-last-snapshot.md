# K7: A finished job's result hung on one commit record

Status: fixed. It is fixed for the loss of any one record. Losing both of the last two, with the ledger and every host, is [the limit L9](l5-l9-l10-l12-l15-no-evidence-is-left.md).

**How it showed.** A job with a store finishes, and its hosts and its ledger are discarded. The store then loses its newest record. Only that one named the last snapshot,
and the older snapshot and the log had been deleted, so `instep recover` gave up every step although the slices were whole.
An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** In a running job the next step's record names the snapshot again. After the last step none follows, until the leader's sign of life some seconds later.

**Fix.** A snapshot of the newest step gets a second record at once, and hosts that are leaving an idle job wait for it, since on one machine the leader exits with its host.
A manifest beside the slices would survive the loss of every record. It was not built: it needs a new kind of object, with rules for its deletion.

**Test.** `the_result_of_a_finished_job_survives_the_loss_of_any_one_record` in `crates/sim/tests/scripts/lost_records.rs`, which fails without the fix.

**Cost.** One more small put for each snapshot that is committed before the next step is.

**Review.** An independent review tried six jobs on one machine with a directory as their store, with `advance` and with `commit`, and found no delay in their exit.
With `--dir` and the newest record deleted, each exported its last step. By reading, a host's wait for the second record is bounded by `LINGER`, so a store that stalls just then still leaves only one.
