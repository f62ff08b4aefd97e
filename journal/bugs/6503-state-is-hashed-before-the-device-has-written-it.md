# The state was hashed before the device had written it

Status: fixed. It has run only on the simulated device.

- **Found by** an independent review of the path on a GPU.
- **How it showed.** An optimizer copied its momentum to host memory with `non_blocking=True`. Step 1 was committed with a hash of the old bytes, and no replay gave that. An average on a stream of its own raced with the hash.
- **Cause.** A read of the device waits only for the current stream, and a read of host memory for nothing.
- **Fix.** A step that runs any of the program's own code ends by waiting for every stream of the parameters' devices. So do `join` and a load. Under `instep.join`, the worker waits for each device that has a tensor of the state.
- **Test.** The first in tests/test_device_streams.py.
- **Cost.** With `on_apply`, a hook, or an optimizer or scheduler of the program's own, the hash is no longer prepared while the device is busy. That was not measured.
