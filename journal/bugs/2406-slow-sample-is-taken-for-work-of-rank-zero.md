# A slow sample is taken for work of rank 0

Status: fixed.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** After one sample had taken 10 s, a rank 0 that hung 180 steps later held the job for 52 s instead of 1 s. With `timeout=18`, 14 healthy workers failed. It is new since 0.2.0.
- **Cause.** `LateMembers::add_late` (crates/protocol/src/coordinator/membership/failure_detector/lateness.rs) credits rank 0 with a successor's time, although that has the late member's samples too. `work_of_rank_0` never shrinks.
- **Fix.** A wait counts as the work of rank 0 only if its successor had other samples. Under a global batch it has the same, so there such work costs a removal or a few each time.
- **Test.** Scenario 2406.
