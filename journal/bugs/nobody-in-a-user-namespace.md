# Every user got into a job that ran as "nobody" in a user namespace

Status: fixed.

**How it showed.** A coordinator without a token ran under `unshare --map-user=65534`, and another user of the machine created its job. With `--map-user=1000` that user was refused.
Even with a token, another user was handed the shared memory of such a host on the workers' socket.
An independent review found it.

**Cause.** In a user namespace the kernel shows every user that is not mapped as 65534, so comparing the numbers proved nothing.

**Fix.** A process that runs as 65534 in a namespace which leaves users out needs a token (`crates/net/src/same_user.rs`). On the workers' socket, a peer with that number must also be one that may be sent signals, which
the kernel decides by the real users (`crates/worker/src/link.rs`). A machine whose `kernel.overflowuid` was changed is not covered.

**Test.** `test_a_job_that_cannot_tell_its_user_from_others_needs_a_token` and the next in `tests/test_other_users.py`, which fail without the fix and need root.

**Cost.** Such a job needs a token even on one machine, and its agent and workers must share a namespace of process ids.

**Review.** An independent review ran jobs as "nobody" with and without a user namespace, without `/proc`, and with agent and worker in different namespaces of process ids. It found four faults, which are fixed.
The last three tests of `tests/test_other_users.py` fail without that.
- Where `/proc` was not mounted, the job started without a token. It now takes that for a user namespace.
- A program that was started without `instep run` was refused. Its job now makes up a token, since nobody else has to reach it.
- The real "nobody", outside any user namespace, could not attach a worker that the agent can't see, as from another container of a pod. Signals now decide only where users are left out.
- No user could attach a worker that can't see its agent, also before this fix. The agent's process id is then 0, which the library's type for credentials can't hold.

`instep export` from a store or a directory makes no connection, and no longer asks such a user for a token. That has no test.

A second review read these four fixes, found no fault, and saw their tests fail without them.
