# The agents' polling kept a starved job from starting

Status: fixed.

No step was lost or wrong.

**Found by** CI, in `test_a_wide_job_on_too_few_cores_gets_slower_removes_nobody_and_keeps_its_leader` of tests/test_drill.py.

**How it showed.** The test gives 56 hosts, three coordinators and their etcd one core. On a virtual machine whose wake-ups had become dear, the job committed nothing in 62 s. 2a8d7e20 failed there too.

**Cause.** Each agent's control thread polled its workers' queues every 10 ms, and every 2 ms near a step's end, whether or not anything happened. That thread runs ahead of all others.
Before the first step, those threads woke 120 times a second each, at 85 µs a time, and so took 57% of the core from the threads that they waited for.
Much of the rest went into the machine's certificates, which each client of the store read twice.

**Fix.** The time between two polls is an eighth of the time for which the workers have been quiet, if that is longer than before, and at most 25 ms. The client for large uploads is made on first use.

**What was tried.** Each row is one run of the test's workload, with only the change to the polling. The four runs were simultaneous, and the hypervisor took about 45% of the time.

| | a spinning process takes a third of the core | first commit |
| --- | --- | --- |
| before | no | after 15 s |
| before | yes | none in 62 s |
| after | yes | after 44 s, and the run passed |
| after, with etcd at the control threads' priority | yes | none in 62 s |

The first guess was that etcd lacked priority, since the error named it. With that raised, and the store's too, the old code still committed nothing.

**Cost.** After a quiet time, the first tensor is seen up to 15 ms later. A worker that waits or closes its step tells its agent at once, as before.

**The limit.** With both changes, the job again failed to start in one run, in which the hypervisor took about 43% of the time. Its workers were admitted after 38 s, and etcd then stopped answering. So 56 hosts and their control plane need more than half of a core.

**Tests.** That test now gets a quota of one core over four, so stolen time no longer adds to its dose, and nothing excuses its failure. tests/test_idle_agent.py bounds the control thread's wake-ups at 85 a second. It makes 60.
