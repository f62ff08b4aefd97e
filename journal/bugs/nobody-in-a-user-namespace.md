# Every user got into a job that ran as "nobody" in a user namespace

**Status:** fixed.

**How it showed.** A coordinator without a token ran under `unshare --map-user=65534`, and another user of the machine created its job. With `--map-user=1000` that user was refused.
Even with a token, another user was handed the shared memory of such a host on the workers' socket.

**Cause.** In a user namespace the kernel shows every user that is not mapped as 65534, so comparing the numbers proved nothing.

**Fix.** A process that runs as 65534 in a namespace which leaves users out needs a token (`crates/net/src/same_user.rs`). On the workers' socket, a peer with that number must also be one that may be sent signals, which
the kernel decides by the real users (`crates/worker/src/link.rs`). A machine whose `kernel.overflowuid` was changed is not covered.

**Test.** The last two tests of `tests/test_other_users.py`, which fail without the fix and need root.

**Cost.** Such a job needs a token even on one machine, and its workers must be visible in the agent's namespace of process ids.
