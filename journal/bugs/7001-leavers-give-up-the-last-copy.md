# Workers that left took the only copy of agreed steps along, and others outstayed their notices

Status: fixed.

- **Found by** independent reviews of the operator's tools and of suspected losses.
- **How it showed.** Under `--save-every`, a notice to both hosts cost 14 steps while the store answered 8 s late (7001), and an eviction during an outage of 20 s cost all 150 (6204). Yet a host whose steps two others had stayed for 50 s after its notice, for a slow snapshot (6201).
- **Cause.** One rule served all leavers: give up after 3 s without progress, and otherwise wait for ever. It asked whether a worker had a last copy only without a store, and took an eviction for a notice.
- **Fix.** A notice is a deadline of 20 s, and an eviction has none. A worker waits beyond it only if it may have the last copy of an agreed step, and saving gets on. [The decision](../deadline-of-a-notice.md) has the rest.
- **Test.** Scenarios 6201, 6204 and 7001, and crates/sim/tests/scripts/deadlines.rs, which also has the same losses with a log.
- **Cost.** While the store or the coordinator is down, the last workers stay for 20 s after a notice, and no longer for 3 s. Evicted ones stay until their `timeout`.
