# A trainer's own `backward` was divided by the number of workers

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A Trainer whose `training_step` calls `loss.backward()` got half of the stock gradient on two workers. Under Lightning, a second pass in the module's `backward` was multiplied by a worker's batches.
- **Cause.** The factor between a worker's sum and the job's mean was applied only to the loss that Accelerate or the strategy was given.
- **Fix.** A hook before each parameter's accumulation multiplies whatever a pass adds. A hook on the parameter would also change `torch.autograd.grad`, and multiplying `.grad` afterwards would end the sending during `backward`.
- **Test.** Scenario 7314 in tests/attacks, and tests/test_trainer_gradients.py.
- **Cost.** One multiplication of each gradient in each pass, unless the worker has as many batches as a rank would. Its time was not measured on a GPU.
