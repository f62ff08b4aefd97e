# Logging the gradient's norm tied a job of `instep.torch.AdamW` to its processor

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A host with other vector instructions could not replay the log of a Lightning job that clips, and logs the norm in `on_before_optimizer_step`.
- **Cause.** That hook must see the gradient before it is clipped. So with it, Lightning clipped in a hook of the optimizer, and with PyTorch's norm in place of the exact one.
- **Fix.** The job clips in one way, and calls that hook between unscaling and clipping. Steps without `trainer/clips_in_job` are replayed as 0.3.0 took them.
- **Test.** Scenario 7313 in tests/attacks, tests/test_trainer_gradients.py, and tests/test_released_steps.py for the steps of 0.3.0.
- **Cost.** In such a job the program's own hooks of the optimizer now get the clipped gradient, as they do in any other.
