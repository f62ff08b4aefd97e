# A host with notice stayed another 10 s for each new leader

Status: fixed.

**How it showed.** `--everyday --always reckless --trace 503010776`, just after `05eda2c`. The only member has vanished and the store has lost objects, so no host can be spared. Two hosts with notice
stay for over 30 s, and their replacements don't start meanwhile. A sweep of the simulator found it.

**Cause.** A leader keeps a departing host for at most 10 s, counted from when it hears the goodbye. Coordinators that hear too few workers take turns, at first every 4 or 8 s, and each began that time again.

**Fix.** The host leaves by itself 13 s after its last worker. It already left after 3 s without a running leader.

**Test.** `a_host_with_notice_does_not_stay_longer_for_each_new_leader` in `crates/sim/tests/scripts/notice.rs`, which fails without the fix.

**Cost.** None under one leader. After a change of leader, a host's copies may have less time to be replaced than they had by chance before.

**Review.** An independent review gave notice to one of three hosts without a store, on slow lines, and restarted the leader 0.5, 2.9 and 9 s later. The job
settled each time, and the oracle had no objection.
