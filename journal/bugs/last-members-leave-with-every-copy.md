# The last members left with every copy, although their replacements' hosts were connected

**Status:** partly fixed. It is fixed if the members have saved a snapshot of their last step.

**How it showed.** An independent tester of the core found it on `81625775`, on real processes. Three hosts of a job without a store got their notice together. Three new hosts had been connected for 10 s, and their programs were still starting.
The old hosts exited with 0 after 0.4 s, their disks went with their machines, and **all 373 committed steps were lost.** That broke B3 and B19, in three runs of three.

**Cause.** The last snapshot got its three copies on the members' own hosts. Copies were replaced only while the job had members, and a job without members dismissed its hosts unless a learner was fetching.

**Fix.** If a job that goes on has no members, some part of its snapshot is only on hosts that have said goodbye, and another host stays, the snapshot is copied again and a commit record names its new replica hosts
(`is_handover_due` in `coordinator/durability/snapshots/recopying.rs`). In such a handover the leaving hosts are sources, but their copies don't count. They are kept for 10 s, and [for as long as the copy advances](last-host-leaves-during-a-copy.md).

**Tests.** `members_that_all_have_notice_hand_their_snapshot_to_hosts_that_stay` in `crates/sim/tests/scripts/notice.rs` fails without the fix. The script after it shows that a successor which leaves or can't copy keeps no host for long.
The tester's scenario was run again once, and the job went on from its last step on the new hosts.

**Cost.** The last hosts stay for one copy of the snapshot, where they used to go at once.

**What is left.** Only a snapshot is handed over, and no log. If the members leave without a snapshot of their last step, as they do when a step can't be saved in time, their hosts stay only for a learner that is already fetching.
That also holds if their workers die at the notice. There was no time to try a fix. `hosts_whose_workers_die_at_their_notice_hand_the_log_to_hosts_that_stay` is expected to fail.

**Review.** An independent tester tried this on `d8fc1151`, on real processes. It held with one to six leaving hosts, staggered notices, one to three copies, a copy of 21 s, a paused leader and a takeover.
But on that commit **every step was lost** if, during the copy, the only successor was paused or restarted for 1 s, or cut from its sources for 15 s, or if the sources were paused for 2 s. Each happened twice.
The leader forgot a silent host's orders, and then dismissed the sources. A successor that was paused for 15 s from just before the notice had the same effect with a small state.
