# 606: Another user could fill the log through the workers' socket

Status: fixed.

**How it showed.** A second user who connected again and again made the agent write some 75,000 lines a second.
An independent review of `17b4704` found it.

**Cause.** The socket is abstract and has no permissions, and each refusal was logged.

**Fix.** The user is checked as the connection is accepted, before it gets a worker's number or a task, and a refusal is logged at
most once in 5 s.

**Test.** `tests/test_logs_and_privacy.py::test_another_user_cannot_fill_the_log_through_the_workers_socket`, which fails without
the fix. It needs root. Scenario 606 passes.

**Cost.** None.

**Review.** An independent review had another user connect for 6 s to the workers' socket, the coordinator's port and the page, while a worker was
killed. The worker was replaced, the job went on, and no log had more than eight lines.
