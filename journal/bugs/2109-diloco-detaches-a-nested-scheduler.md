# DiLoCo detaches a nested scheduler

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Under DiLoCo, once a step of the job began again, a warm-up that hands over to a decay stayed at its peak rate for good.
- **Cause.** `LocalTraining` (python/instep/torch/_diloco/local_training.py) rewinds to a `deepcopy` of the `state_dict`, whose inner scheduler has a copy of the optimizer.
- **Fix.** `LocalSchedule` restores the schedulers in place, by their attributes, as a load does. In a group it restores only what they have set.
- **Test.** Scenario 2109, and `tests/test_diloco_local_steps.py`.
