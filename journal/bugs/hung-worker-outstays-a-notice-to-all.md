# Without a store, a hung worker holds its host after a notice to all

Status: open. No step is lost.

- **Found by** [an independent review of steering](../runs/review-of-steering.md).
- **How it showed.** One worker hung in a step, and every host got a notice. The others left, and its host was still there 50 s later.
- **Cause.** A job with no store and no other member spares such a worker, since it may have the only state.
- **Fix.** None was tried.
- **Test.** `test_without_a_store_a_host_obeys_its_notice_although_its_worker_hangs_and_the_other_leaves` in tests/test_hung_member.py is expected to fail.
