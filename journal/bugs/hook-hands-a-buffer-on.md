# A hook that gave one buffer another's tensor left the new value in both

Status: fixed.

**How it showed.** An independent tester of the clients found it. An optimizer's hook ran `previous, current = current, new` on two buffers. Both ended with the new value, without an error.

**Cause.** Each buffer was written back into its own tensor before the later ones were read, and one of those now was that tensor.

**Fix.** All are read before any is written. That costs nothing.

**Test.** `test_a_hook_may_give_one_buffer_the_tensor_of_another` in `tests/test_torch_programs.py` fails without the fix.
