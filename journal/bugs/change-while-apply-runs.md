# A signal handler or a thread changes the state while `apply` runs

Status: open.

- **Found by** reading, during [the fix for changes in a wait](../code-between-the-hash-and-apply.md).
- **How it shows.** The change is taken for a part of `apply`. One member among several is found as drifted. If all members make it in the same step, or the job has one, no replay gives that step's hash. So it is for a thread's write to an array during the wait, in a state of over 32 MiB.
- **Cause.** The state is meant to change then, so no comparison with an earlier hash can tell.
- **Options,** of which none was built. To hold signals back would keep a watchdog from ending an `apply` that hangs. To hash the state before and after each handler would call `state_dict` in the middle of an update, and would cost two hashes for each notice. Neither helps against a thread.
- **Test.** The last one in tests/test_changes_in_a_wait.py, which is expected to fail.
