# 514: The 127th `join` of a process found no addresses

Status: fixed.

**How it showed.** A sweep of small jobs in one process ended with a `HostError` that blamed `ulimit -v`.
An independent review of `17b4704` found it.

**Cause.** The start of each mapping outlives its job, since arrays may point there. The kernel places mappings
downwards, so each gap was just too small for the next terabyte.

**Fix.** Mappings are placed upwards from a low address, in the first gap that fits. The address is only a hint to the
kernel.

**Test.** `a_process_can_take_part_in_a_thousand_jobs_one_after_another` in `crates/worker/src/shm.rs`, which fails
without the fix. Scenario 514 passes.

**Cost.** The addresses of shared memory are no longer random. It holds no code and no pointers.

**Review.** An independent review ran 150 jobs in one process, and kept a buffer and a result of each. None of those
showed a later job's data, and the numbers of descriptors, threads and mappings did not grow.
