# A group counted each item of an evaluation once for each process, or hung

Status: fixed.

- **Found by** an independent test of groups under faults.
- **How it showed.** With `all_reduce` or a metric of `torchmetrics` in the function of `job.evaluate`, 42 items counted as 84. With fewer items than processes, the job stood still.
- **Cause.** The job adds the processes' sums up, and a process without an item did not call the function.
- **Fix.** The PyTorch adapter refuses a group's collectives in that function, except those that run the model. A process without an item repeats another's and counts for nothing, so a barrier or a sharded teacher there works.
- **Test.** Scenarios 7102 and 7103 in tests/attacks, and tests/test_group_differences.py.
- **Cost.** Such a program must delete the call. `instep.join` watches no collectives, in a step or here.
