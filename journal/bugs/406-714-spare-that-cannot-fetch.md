# 406, 714: A host that could fetch nothing stopped every commit

Status: fixed.

**How it showed.** Without a store, and with members on fewer hosts than `--copies`, no step was committed while a further host could not fetch: behind a path that
loses large packets, or because the first host advertised 127.0.0.1. An independent review of `17b4704` found it.

**Cause.** A host stopped counting for copies only if its probes failed. A probe is a handshake, which small packets, or the host itself, complete.

**Fix.** The leader judges a host outside the membership by its copies. After 10 s in which they only failed or stood still, it is excused: it still gets orders,
nobody waits for them, and it counts again when one completes (`coordinator/durability/failed_copies.rs`). Bytes that move are no stall. A snapshot still waits 30 s for an
excused host that has the older one, and then replaces it only if the job survives as many lost disks. An excused spare never lets a lone member commit
with one copy: `status` then names `instep evict`.

**Test.** `crates/sim/tests/scripts/failed_copies.rs`, of which `a_spare_that_completes_no_copy_is_not_waited_for_until_it_completes_one` fails without the fix.
Scenarios 406 and 714 pass.

**Cost.** Commits stand still for 10 s when the fault begins, and then have one copy fewer.

**Review.** An independent review dropped the large packets of one or two spares, with one to three members, three or four copies, `commit` and `advance`, a store, and a leader that was
restarted during the fault. In all six runs the job was committing again 25 s after the last fault, and then never stood still for more than 1.6 s.
