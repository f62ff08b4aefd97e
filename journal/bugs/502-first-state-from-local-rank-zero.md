# 502: A new job overwrote the checkpoint that `LOCAL_RANK` 0 had read

Status: fixed.

**How it showed.** Only the worker with `LOCAL_RANK` 0 read the pretrained weights, as is usual under DDP. The job trained from
another worker's random weights, and exited with 0. An independent review of `17b4704` found it.

**Cause.** A host offered whichever worker had joined first for the job's first snapshot.

**Fix.** Of the workers that it starts, a host offers only that of slot 0, and `status` says so. There is no time limit, since
reading a large checkpoint can outlast any; the others have their `timeout`. If that worker fails for good while the job has no
state, its host leaves, and exits with 1.

**Test.** `tests/test_launcher.py::test_a_new_job_starts_from_the_state_of_local_rank_zero` and
`test_no_other_worker_starts_the_job_if_local_rank_zero_fails`, which fail without the fix. Scenario 502 passes.

**Cost.** A new job does not start until the worker of slot 0 has joined on some host. Under `--attach` the agent knows no slots,
and the first worker to join still gives the state.
