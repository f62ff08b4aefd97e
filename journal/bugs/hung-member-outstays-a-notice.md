# A hung member kept its host beyond 25 s of a notice

Status: limit. It is fixed for a member that is blocked. What is left is a limit.

**How it showed.** A job with a store had one member, which hung in step 9. Its host got SIGTERM, and was still there 25 s later. The same held if all members hung, since nobody is removed then.

**Cause.** The deadline after a notice held only for a worker that the job had removed. That was the price of [sparing a healthy worker in a long step](notice-kills-a-healthy-worker.md), which time alone can't tell from a hang.

**Fix.** After a notice, and only then, the host looks for a sign of work in /proc once a second (`agent/process_tree.rs`). Any one of these is enough:

- the worker's main thread is running, or is in a sleep, which ends by itself;
- its threads and its descendants' have used 1% of a core, or have woken 20 times;
- /proc doesn't say.

A member is killed 20 s after the notice if it has shown none for 10 s, has been in its step for three steps' time, and the store has every agreed step. Its unfinished step is all that is lost.

| option | why not |
| --- | --- |
| The provider's own deadline | A signal carries none. And at that deadline the provider ends the host anyway. |
| Processor time alone | It would kill a loop that sleeps between retries, or waits for a slow download. |
| The same signs without a notice | A loop that waits for a debugger or a remote evaluation would be killed on a machine that was not about to go. |

**The limit.** A hang that spins, as a GPU call does, or that sleeps for ever, looks like a long step. Its host stays until the worker is removed or the machine is taken.
In the other direction, a healthy member that waits in complete silence for another machine, for 10 s and three steps' time, looks like a deadlock. Its step is aborted, where 759261fb would have waited.
No rule can both leave within 25 s and finish a step that takes longer.

**Tests.** `test_a_hung_member_does_not_keep_its_host_beyond_25_seconds_of_a_notice` was an expected failure. `test_a_notice_does_not_cut_a_long_step_short` and
`test_a_notice_spares_a_lone_member_that_is_blocked_while_its_child_works` guard the other side.
