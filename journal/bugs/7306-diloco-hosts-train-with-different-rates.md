# DiLoCo's hosts trained with different inner rates

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A host with a hundred times the rate was admitted. One that left `start_step` out ran its schedule 600 local steps ahead.
- **Cause.** Only the outer optimizer's settings were compared, and the schedule was counted from the program's `start_step`.
- **Fix.** Members compare the arguments of the inner optimizer, its groups and its schedulers in each of the job's steps. Those are not saved, so a restart of all hosts may change them, as it could before. A group's own rate is compared only under a scheduler, since a loop may set it. The job saves the schedulers' count before local step 1, and refuses a worker with another.
  The first fix moved such a worker's schedule to the job's. That was a guess, and it ran a loaded schedule twice if its scheduler had no count (7609). That fix also left a group's decay out (7606), and compared a default that loading adds (7607).
- **Test.** Scenarios 7306, 7606, 7607 and 7609, and tests/test_diloco.py, which follows the hint.
- **Cost.** Two small tensors in each of the job's steps, and the saved entry `schedule_origin`. A job of an earlier release takes it from its first resume. Schedulers without `last_epoch` have no such check.
