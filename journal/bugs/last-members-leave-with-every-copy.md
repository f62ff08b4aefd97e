# The last members left with every copy, although their replacements' hosts were connected

Status: fixed. The rules that are described first have since been replaced by [one](../last-copies.md). See the end.

**How it showed.** An independent tester of the core found it on `81625775`, on real processes. Three hosts of a job without a store got their notice together. Three new hosts had been connected for 10 s, and their programs were still starting.
The old hosts exited with 0 after 0.4 s, their disks went with their machines, and **all 373 committed steps were lost.** That broke B3 and B19, in three runs of three.

**Cause.** The last snapshot got its three copies on the members' own hosts. Copies were replaced only while the job had members, and a job without members dismissed its hosts unless a learner was fetching.

**Fix.** If no member has the state, some piece is only on hosts that have said goodbye, and another host stays, the snapshot and the log are copied to the hosts that stay, and commit records name them again
with their further replica hosts (`coordinator/durability/handover.rs` and `log_handover.rs`). The leaving hosts are sources, but their copies don't count. They are kept [for as long as the copy advances](last-host-leaves-during-a-copy.md),
and through a successor's pause of 30 s, unless that began before the handover. A new snapshot or a reserve is copied before the old snapshot.

**A first fix** handed over only a snapshot of the last step. If the workers died at their notice, the job still lost its log: 361 of 368 steps on real processes.
A first version of the log's handover copied an older snapshot as if it were a new one. That held up a newcomer's own snapshot, and a reserve was no longer copied. It also let the hosts go 10 s into a successor's pause.

**Tests.** In `crates/sim/tests/scripts/notice.rs`, `members_that_all_have_notice_hand_their_snapshot_to_hosts_that_stay` fails without the first fix, and `hosts_whose_workers_die_at_their_notice_hand_the_log_to_hosts_that_stay` without the second.
The two scripts after that add a change of leader, a killed member or source, a successor that restarts, pauses, leaves or can't copy, and a slow copy.
The tester's scenario was run again on real processes, both as it was and with the workers killed at their notice, and the job went on from its last step on the new hosts.

**Cost.** The last hosts stay for one copy of the snapshot and the log, where they used to go at once. That took 11 s for 400 small steps on a busy machine, since segments are copied one at a time. They stay for 40 s after the last byte if the successor dies or is stuck.
A ledger entry can now name a committed segment again. Its encoding is unchanged, but a5b0a7f4 would take that segment for a new one.

**What is not covered.** A handover begins only when a last copy is about to leave in good order. While no member has the state, copies that are lost without a notice are still not replaced, as `docs/promises.md` says.
Nothing is handed over while some piece is on no host that is heard, or between an operator's decision and the next snapshot.

**Review.** An independent tester tried this on `d8fc1151`, on real processes. It held with one to six leaving hosts, staggered notices, one to three copies, a copy of 21 s, a paused leader and a takeover.
But on that commit **every step was lost** if, during the copy, the only successor was paused or restarted for 1 s, or cut from its sources for 15 s, or if the sources were paused for 2 s. Each happened twice.
The leader forgot a silent host's orders, and then dismissed the sources. A successor that was paused for 15 s from just before the notice had the same effect with a small state.
The leader now keeps the sources while a handover is due, and for 40 s if it loses a source or its successor. The scripts cover the pauses and the restart. [Four further faults](handover-ends-early.md) were fixed later.
That did not cover a successor that had been silent since before the hosts said goodbye. Waiting for such a successor made `the_lone_hosts_own_notice_releases_nothing` fail, which allows 25 s.

**Review.** Another independent tester tried the log's handover on `31042c7f` and `636d8caa`, on real processes, and found no regression ([details](../readings/testers-handover.md)). **The steps were still lost if the only successors restarted just as the notice came,** even for 1 s.

**The last fix.** A later review lost every step on `759261fb` with a successor that was restarting, paused or 3 s late. The cause of all three was that a host was kept only for a handover that had begun.
It is now [kept for what it has](../last-copies.md): for 20 s after its notice, and for 40 s after a successor was last seen. An absent host is not waited for if it has those parts itself, so `the_lone_hosts_own_notice_releases_nothing` still passes.

The hosts that had handed over also remained witnesses, so a coordinator that restarted before a new worker had joined waited for `instep recover`. They now stay until two commit records have dropped them (`handover::relieved_hosts`).

The simulator showed one more case under other timings. A *member* with a notice gave up its step after 3 s, just as the leader found the other members lost, and took the only state along.
Such a worker now waits twice as long if its disk lacks a piece, as a spare did. Its host is held while it writes that state, which used to end after 10 s.
The script for that then showed that no snapshot was ordered at all if the others fell silent while a commit record waited for them. They were never removed, so their copies still counted. A lone host that lacks a piece is now always asked for one.

The three scripts in `notice.rs` that were expected to fail now pass. `last_copies.rs` adds a successor that comes 15 s late, notices to the workers alone, evictions, and that member.
