# Two autograd threads shared one bucket without a lock

Status: fixed.

- **Found by** an independent review, by reading.
- **How it showed.** With a model on two accelerators, a gradient could be submitted before it was copied, or never. On the simulated device, two threads got "a buffer of this step was never submitted".
- **Cause.** Autograd runs the hooks on a thread for each device. One thread could add to a bucket of `Sender` (python/instep/torch/_devices/transfers.py) that another had just handed to the copying thread.
- **Fix.** One lock guards the bucket and the list of buckets in flight.
- **The rest of the hooks' path.** The native hooks' table and the step each have a lock already. A parameter's hooks always run on one thread, and what they record in Python is a single addition to a set or a list. A gradient in host memory never enters a bucket.
- **Test.** `test_hooks_on_two_threads_send_every_gradient_as_it_is` in tests/test_torch_accelerator.py.
- **On an H200,** hooks on two threads with buckets of 4 KiB failed in step 5 with that error before the fix, in one of four settings that each ran once. All four gave exact gradients after it.
