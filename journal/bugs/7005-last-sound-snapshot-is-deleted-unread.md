# The last sound snapshot was deleted before its successor had been read

Status: fixed.

- **Found by** an independent review of suspected losses.
- **How it showed.** The store flipped one bit of a slice as it took the put. The job deleted the snapshot before, both hosts were lost, and all 244 committed steps were out of reach. `instep status` had said that the store had every one.
- **Cause.** An object counted once the leader had found it with the right size. Only the scrub read its bytes, at 4 MB/s. The same held for the log, for kept steps, and for what `instep fork` and `instep store` write.
- **Fix.** Whoever puts an object reads it back and compares every byte, before the put counts. [The decision](../reading-back.md) has the options.
- **Test.** Scenario 7005 in tests/attacks, and tests/test_damaged_puts.py for the log, a kept step, a fork and a move.
- **Cost.** The store gives out as many bytes as it takes, and each commit takes one more request. A store that takes puts and answers no get now commits nothing.
