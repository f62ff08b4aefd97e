# One damaged put of a commit record costs its steps

Status: open.

- **Found by** an independent test of the fixes. Release 0.3.0 has it too.
- **How it showed.** The store flipped one bit of a commit record as it took it, and the step got its receipts. The job's only machine was then lost. The next waited for an operator, and `instep recover` gave the step up, which was then confirmed again with another result.
- **Cause.** [Only data objects are read back](../reading-back.md). `create_record` in crates/storage/src/store/records.rs believes a put that the store confirms. The next record ends the risk, so it lasts for good only after a job's last record.
- **What a fix needs.** A further request in every commit, and a way on from a damaged record. A record is put only if absent, so it can't be written again, and other bytes at its number mean that another leader has taken over. None was tried.
- **Test.** Scenario 7709 is expected to fail.
