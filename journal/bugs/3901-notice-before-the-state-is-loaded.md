# A notice before the first load was taken for a wrong program

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Trainer's worker got a notice while it waited for the job's state. It failed with "scheduler/optimizer/zero_grad was changed", and its host exited with 3. So did 0.2.0.
- **Cause.** The adapter sets `zero_grad` on Accelerate's optimizer after the guard has noted that object's attributes. Only a load made the guard note them again.
- **Fix.** The guard notes them once the adapter has made all its changes. DiLoCo's own guard did so already.
- **Cost.** None is known.
- **Test.** `test_a_notice_before_the_state_is_loaded_is_not_taken_for_a_change` in tests/test_torch_wrappers.py.
