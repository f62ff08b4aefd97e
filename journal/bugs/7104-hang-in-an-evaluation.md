# A worker that hung in an evaluation or a load was never ended

Status: fixed.

- **Found by** an independent test of groups under faults.
- **How it showed.** The job went on without a group that hung in `job.evaluate`, but the group never came back, and its host outstayed a notice.
- **Cause.** An evaluation and a load counted as outside the loop, where no worker is watched.
- **Fix.** Both are a phase of the loop now. A worker in it is ended like one in a step, but without a notice only once the job has removed it. So a slow member is still spared, and so is an evaluation after the loop or in `aside`.
- **Test.** Scenarios 7104 and 7106 in tests/attacks, tests/test_hung_load.py, and a test in crates/protocol/src/host/hang.rs.
- **Cost.** A worker that is no member is started again if its evaluation or its load outlasts its `timeout`, and 45 s at least.
