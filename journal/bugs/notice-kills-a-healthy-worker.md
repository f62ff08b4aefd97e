# A notice killed a healthy worker in a long step

Status: fixed.

**Fixed.** It came with 5443f1cb, and was never released.

**Symptom.** A job with a store got SIGTERM 2 s into a step of 40 s. That was tried with one host and with three, in three ways: every step long and a signal to the host, the same with a signal to every process, and one long step among short ones.
In all six runs 759261fb committed the step, and the host left after 38 s. In all six, 4c79c512 killed the worker after 21 s, and the step was not committed.

**Cause.** The rule allowed three typical steps. There is no typical step before the third, and it says nothing of one step that has an evaluation in it. So the step time alone can't tell work from a hang.

**Fix.** The deadline of 20 s holds only for a worker that the job has already removed, and only once the pace is known. Killing such a worker aborts nothing.

**Price.** A hung worker that stays a member, or hangs in the job's first three steps, is killed at its `timeout`, as in 759261fb. Its host then outstays 25 s. [A later rule](hung-member-outstays-a-notice.md) mends that for one that is blocked.
One difference from 759261fb remains. A worker that does long work outside `job.aside()`, and is removed since others wait for it, looks like a hung one and is killed.

**Tests.** `test_a_notice_does_not_cut_a_long_step_short`, and the last test of `host/hang.rs`.
