# L13: A damaged newest record was passed over although it had receipts

Status: fixed.

**How it showed.** With a store, a step is committed, and only one host of three hears of it. That host and the leader are lost, the ledger is restored to just
before the step, and the step's record is damaged. The next leader went on from the record before, and refused a step for which a worker had a receipt.
An independent review of `17b4704` took this from the documented limits of the promises, and counted it as a bug.

**Cause.** `is_damaged_record_unreported` took the record for one whose leader had died just after the put, since neither the ledger nor most hosts knew of it.
A minority of the hosts can have given receipts.

**Fix.** That exception is deleted. A leader always waits for a damaged newest record of which nobody has a copy, and names `instep recover`.

**Test.** `a_damaged_record_may_have_receipts_although_neither_the_ledger_nor_most_hosts_have_heard_of_it` in `crates/sim/tests/scripts/lost_records.rs`, which fails without the fix.

**Cost.** If a leader dies between putting a record and telling the ledger, and that very record is damaged, the job waits for `instep recover --accept-data-loss`.
The command then costs no step.

**Review.** An independent review read the change and ran its script, and found no way to this wait without a damaged record.
