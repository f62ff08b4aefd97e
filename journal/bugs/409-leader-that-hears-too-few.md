# 409: A leader that heard one host of four kept its office

**Status:** partly fixed. A job without a store still waits.

**How it showed.** Only the leader's links had failed. The job stood below `--min-workers` for as long as the cut lasted, although either
standby could have run it.

**Cause.** A leader handed over only if it heard no host at all.

**Fix.** With a store, it also hands over after its turn if the hosts that it hears have too few workers, and have had ever since some host
fell silent. Without a store it stays, since a successor would need a quorum of hosts.

**Test.** `a_leader_that_hears_too_few_hosts_hands_over` in `crates/sim/tests/scripts/handover.rs`, which fails without the fix. Scenario
409 passes.

**Cost.** If the hosts are really gone, there is one takeover that does not help. Paused hosts cause further ones, at intervals that double.

**Review.** An independent review varied scenario 409: two, four and five hosts, one or two standbys, `commit` and `advance`, and cuts in either direction alone. With a store, commits stood
still for under 7 s. Without one the job waits until the cut ends, or until an operator stops that leader. It can't tell the cut from a loss of those hosts, after which a successor would need
`instep recover` where it needs only new hosts. `without_a_store_a_leader_that_hears_too_few_hosts_hands_over` shows that, and is expected to fail.
