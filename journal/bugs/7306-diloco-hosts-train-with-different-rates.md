# DiLoCo's hosts trained with different inner rates

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A host with a hundred times the rate was admitted. One that left `start_step` out ran its schedule 600 local steps ahead.
- **Cause.** Only the outer optimizer's settings were compared, and the schedule was counted from the program's `start_step`.
- **Fix.** The job saves the schedulers' count before local step 1, so it ignores a later `start_step`. Members compare that and the arguments of the inner optimizer and schedulers in each of the job's steps. Those arguments are not saved, so a restart of all hosts may change them, as it could before. A group's own rate is compared only under a scheduler, since a loop may set it.
- **Test.** Scenario 7306.
- **Cost.** Two small tensors in each of the job's steps, and the saved entry `schedule_origin`. A job of an earlier release takes it from its first resume.
