# An unsaved average of whole tensors was not refused in a sharded job

Status: fixed.

- **Found by** an independent test of sharded states.
- **How it showed.** An average that the loop kept from `full_tensor()` began again at a resume, and the job exited with 0.
- **Cause.** The search for averages knew only the shapes of the local parts.
- **Fix.** It also looks for each parameter's whole shape and for a vector of all whole parameters, and compares this process's rows.
- **Test.** Scenario 6308 in tests/attacks, and tests/test_group_differences.py.
- **Cost.** None was measured.
