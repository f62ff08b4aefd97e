# The last host left while another was still fetching the only copy of the state from it

Status: fixed.

**How it showed.** The check of the promises, which is an independent review's, found it on `a5b0a7f4` with `--seed 20270119 --only survivor_gets_a_notice`. In a job without a store, the only host with the state got a notice while
its replacement was downloading over a slow line. It exited with 0 after 13 s, its disk went with its machine, and **every step was lost.** An earlier independent review had shown the same for a [reserve](reserve-ends-the-stay.md) in the simulator.
It had also found that a starting leader made all five new hosts fetch the reserve where one was needed, so that they shared the line of the one source.

**Cause.** A leader dismissed a leaving host after 10 s, and the host left by itself after 13 s, whatever was being fetched from it. 15.8 GB take longer than that on any line below 10 Gbit/s.
A starting leader gets only a ping every 500 ms, but counted a host as heard for 250 ms. So it kept forgetting its orders, and gave them to other hosts.

**Fix.** While no member has the state, the leader keeps a leaving host from which a new snapshot or the reserve is being copied, or which has the only copy of a piece that a learner needs (`coordinator/durability/last_sources.rs`).
It tells that host twice a second whether bytes move. The host leaves once they have stood still for 40 s, which outlasts a pause of 30 s, and after ten minutes in any case (`host/source_stay.rs`).
It keeps that time itself, since each new leader would begin it again.

A starting leader that copies a reserve now counts a host as heard for two pings, and asks the copying hosts how many bytes they have moved. It gives an order anew, to another host if there is one, after 10 s without a byte.
That covers an order that was ignored for a rival's sake, and a hung disk, which only the forgetting had covered before.

**Tests.** `a_leaving_host_stays_until_a_slow_copy_of_its_reserve_is_complete` and `a_starting_leader_asks_no_further_host_while_a_copy_takes_a_second` in `crates/sim/tests/scripts/removed_member.rs` were expected to fail, and now pass.
The five scripts after the second cover a change of leader, a copy that never advances, failing fetches, a hung disk and an ignored order. `the_last_host_stays_while_its_replacement_downloads_the_state_and_no_longer` in `notice.rs` covers a learner.
[docs/verification.md](../../journal/runs/verification.md) has the runs on real processes.

**A first attempt** also reported the copies of a job's first snapshot, and a report outlasted the return of members. A host that was then cut off stayed for up to 40 s without need. It also gave a paused learner only 10 s.
A second waited 40 s even after the learner had got the state, which broke D56 in the check of the promises. That wait is now 10 s.

**Cost.** Such a host can take up to ten minutes to stop. It stays for up to 40 s after the last byte if the copy is stuck, or if no leader has begun its term. The protocol has a new message, `BeingCopied`, and two more fields in `Inventory`, so its version is 4.

**What no fix can cover.** If the provider takes the machine and its disk before the copy is complete, the steps are lost.

**Review.** An independent tester tried this on `d8fc1151`, on real processes, with a state of 20 MB on a line of 8 Mbit/s. The leaving hosts stayed for a learner, also through its pause of 15 s, and no step was lost.
With no other host there, and after `instep stop` or a job's end, hosts still left within a second. The wait of 40 s [did not cover a handover](last-members-leave-with-every-copy.md). Copies of a reserve were only read, and not run.
