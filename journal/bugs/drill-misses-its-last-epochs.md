# A drill's record lacked the epochs of its last second or two

Status: fixed.

**How it showed.** `test_a_trace_sizes_the_fleet` failed in 1 of 20 runs on an overloaded machine. The leader's log had all six members a second before the end, but the drill's last recorded epoch had two.
Who found it was not recorded.

**Cause.** The drill records at most one status a second, and drops one that follows a late one too soon. After its end it waits until every healthy worker is a member, but it recorded nothing that it saw then.
That left the test next to no margin, whatever the load. Its last status came 1 s after the last two hosts were started, and a host that misses the other's epoch waits 0.5 s more (`JOIN_EVERY`).
In 24 runs on a loaded machine the last of them became a member after 0.20 to 1.02 s. The hosts that make the trace's peak still have only until three others vanish, 2 s later, and needed at most 1.24 s.
In 60 later runs at a load of 30 to 95 they needed at most 1.26 s, and in 20 runs with four copies on two busy cores at most 1.45 s. None failed, but that time grows with starvation, so `make test` now gives this test cores of its own.

**Fix.** On one machine, the status that ends that wait is recorded. On many machines it is not, since the others may be leaving by then.

**Test.** `test_the_record_has_the_epoch_of_a_host_that_joins_at_the_very_end` in `tests/test_drill.py` fails without the fix.

**Cost.** A report's list of epochs may now include some from just after the end, such as the return of a host that was still paused.
