# A host that is cut off stays after its notice, although its reserve is saved

Status: limit. It is a limit. No fix is possible that loses no steps, and the stay is what [the rule for last copies](../last-copies.md) asks for. The host now says "keep this disk" once its reserve is saved.

**How it showed.** A host that hears no coordinator gets SIGTERM, and saves a [reserve](removed-member-saves-no-reserve.md). Its worker then stays until a leader is heard, its `timeout` ends, or the machine is taken.
In the simulator it stayed for the whole 100 s in each of 128 set-ups in which the host heard nobody. One that was cut off only from its peers left within 14 s.
Who found it was not recorded.

**Cause.** Only a leader ends a member's attempt or releases it. The host lets a worker go by itself only if its step is agreed.

**Why it is left.** Two cases look the same to that host. In one the cut outlasts the machine, and staying is of no use. In the other all other hosts have been lost, the cut ends in time, and the disk will go with the machine.
The worker's state is then the job's only one, and only by staying can it [hand that to new hosts](reserve-ends-the-stay.md). Leaving earlier would lose every step in the second case, and staying costs only the rest of the notice in the first.
The two scripts below show that no rule serves both. Until its cut ends, the host hears the same in each. The first demands that it is gone after 60 s, and the second loses its steps unless it is still there after 90 s.
Any other limit fails in the same way against a longer cut. The stay does have an end, which is the workers' `timeout`, of ten minutes by default.

**Test.** `a_host_that_is_cut_off_obeys_its_notice_once_its_reserve_is_saved` in `crates/sim/tests/scripts/removed_member.rs` is expected to fail. The script after it is the second case.
