# A repeated hook that set a buffer to `None` raised a `TypeError`

Status: fixed.

- **Found by** an independent reading of the trainers.
- **How it showed.** A process that enters an epoch again repeats its first hooks, and then puts the buffers back. That failed if a hook had emptied one.
- **Cause.** `HookChanges.keeping_buffers` compared `None` with the saved tensor.
- **Fix.** It puts that buffer back like any other.
- **Cost.** None.
- **Test.** `test_a_buffer_that_a_repeated_hook_sets_to_none_is_put_back` in tests/test_trainers_parts.py.
