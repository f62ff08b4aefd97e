# A stopped job stayed stopped when it was started again

Status: fixed. No step was lost.

**How it showed.** The check of the promises stopped a job on etcd, killed its coordinators, and started everything again. Once, under load, the hosts exited with 0 and said that the job was stopped.
Its `late_write_after_a_stop` does that every time, by slowing the old leader's line.

**Cause.** A stop lasts for as long as a coordinator that has seen it in force. A standby took one move of the pulse for that. The dead leader's last pulse was such a move, if it reached etcd after the standby's first read.

**Fix.** A standby must have read the stop's own entry after its first read, or seen three moves: a dead leader has at most one pulse and one append on their way. Counting alone would not have done, since a slow call to etcd is sent
many times, and each copy moved the pulse. A pulse is now conditional on the newest revision that its sender has seen, so one copy lands.

**What was left.** A standby that starts beside a stopped job's leader needs about a quarter of a second to learn of the stop, where it needed a tenth. If every other coordinator dies within that, it lifts the stop.
No fix is possible while a restart lifts a stop. A standby that has seen one or two pulses of a live leader has read exactly what it would read of a dead leader's late writes, and one that has yet to read has seen nothing.
[Only a command lifts a stop now](../stop-and-resume.md), and `a_standby_that_starts_just_before_the_leader_dies_does_not_lift_a_stop` passes.
