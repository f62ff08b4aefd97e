# A hung member kept its host beyond 25 s of a notice

Status: limit. It is fixed for a member that is blocked, and for one that others wait for. What is left is a limit.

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

**A member that others wait for.** A hung GPU call spins, so only a removal gets it killed. But the leader spared a late member if `--min-workers` needed it, if most members were still computing, and for longer in its first step.
None of that helps with a member that is about to go anyway. So one that has had a notice is now removed once another member has waited for it for 12 s, or for the limit for a late member (`failure_detector/noticed.rs`). Its host kills it 20 s after the notice.
The price is that step, if it would have ended before the provider's deadline and the job has no other worker for it. An excused member, and a wait in `flush` or `commit`, don't count. The last two scripts of `lateness.rs` show both sides.

**The limit.** If no other member has finished the step, a hang that spins, or that sleeps for ever, looks like a long step. Its host stays until the worker is removed or the machine is taken.
In the other direction, a healthy member that waits in complete silence for another machine, for 10 s and three steps' time, looks like a deadlock. Its step is aborted, where 759261fb would have waited.
No rule can both leave within 25 s and finish a step that takes longer.

**Tests.** `test_a_hung_member_does_not_keep_its_host_beyond_25_seconds_of_a_notice` was an expected failure. `test_a_notice_does_not_cut_a_long_step_short` and
`test_a_notice_spares_a_lone_member_that_is_blocked_while_its_child_works` guard the other side.
