# 409: A leader that heard one host of four kept its office

Status: fixed.

**How it showed.** Only the leader's links had failed. The job stood below `--min-workers` for as long as the cut lasted, although either
standby could have run it. An independent review of `17b4704` found it.

**Cause.** A leader handed over only if it heard no host at all.

**Fix.** Hosts answer a standby's pings with their number of workers, and whether they hear the leader. A standby takes the office if, for 4 s and without a new step, the hosts that it hears
could commit steps and those that hear the leader could not (`is_better_placed` in `coordinator/handover.rs`). Without a store that takes two hosts, and the standby must also hear a quorum.

**Test.** `a_leader_that_hears_too_few_hosts_hands_over`, `without_a_store_a_leader_that_hears_too_few_hosts_hands_over` and `so_does_one_that_hears_a_single_host_and_can_commit_nothing_with_it` in
`crates/sim/tests/scripts/handover.rs`, which fail without the fix. The two scripts after them show that a standby stays out if it lacks a quorum, or if the leader has enough. Scenario 409 passes.

**Cost.** Two small messages a second from each host to each standby. If hosts are lost just as a standby without a store takes over, the job needs `instep recover`, as after any takeover at such a moment.
If no coordinator can commit a step although each hears enough hosts, they take turns, at intervals that double.

**Attempts.** At first the leader handed over by itself once it had lost hosts. It can't tell a cut from a loss of those hosts, after which a successor without a store would need `instep recover`, so that
served only jobs with a store. It also caused a needless takeover whenever the hosts were really gone. That rule is removed.

**Review.** An independent review split four hosts between two coordinators, with a store. Each standby took the hosts that it could not hear for absent, so with steps of 10 s there were 30 terms and 7 steps in five minutes.
A member that the standby doesn't hear now counts for the leader. `coordinators_that_each_hear_enough_hosts_do_not_take_turns_during_long_steps` fails without that.
In 64 further scripts with seven hosts, two or three coordinators, long steps and a dead member, the job went on after at most two takeovers.
