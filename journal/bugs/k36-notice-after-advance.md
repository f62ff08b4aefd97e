# K36: A worker with notice waited for its whole timeout after `advance`

Status: fixed.

**How it showed.** While nothing could be saved, a worker in `commit` obeyed its notice after 3 s. One that had applied steps with `advance`
stayed for ten minutes. The wait for a second host would have made this common. An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** The host let a worker go only while it waited for a verdict. At the end of a loop, and in `flush`, it waits for commits instead.

**Fix.** The host tells such a worker to stop waiting once no step has been committed, and no byte saved, for 3 s or three steps' time. Its process ends
with code 0 and no receipt for those steps, as in `commit`. A worker in `flush` now also reports its notice.

**Test.** `a_worker_that_has_used_advance_obeys_its_notice_while_nothing_can_be_saved` in `crates/sim/tests/scripts/notice.rs`, which fails without the fix.

**Cost.** One more message from a host to its workers, `StopWaiting`.

**Review.** An independent review gave the last host of a wave its notice up to 15 s after the others were lost, in the simulator. It always left. With steps of a second it left
[before its state was saved](no-reserve-in-four-cases.md) if it had called `commit`, which is fixed.
