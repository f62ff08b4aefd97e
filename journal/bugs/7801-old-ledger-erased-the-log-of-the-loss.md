# An old ledger erased steps from the log of the loss

Status: fixed.

- **Found by** an independent check of the fixes that followed 0.3.0.
- **How it showed.** etcd was restored from a backup. The job went on from the store's later step, but the log lost every line after the backup's.
- **Cause.** The fix of 7405 cut the log at the ledger's last step as soon as a coordinator claimed the lead, before it had read the store. No release had this.
- **Fix.** A leader cuts the log once it has recovered, and a standby cuts its copy only by the status of such a leader.
- **Test.** Scenario 7801 in tests/attacks.
- **Cost.** None is known.
