# An older state replaced the reserve while its host was away

Status: fixed.

**How it showed.** In a simulated job without a store, five of six hosts were lost for good, and the last saved a [reserve](no-reserve-after-a-restart-or-a-notice.md) of step 34. It was restarted, and its new worker
could get no further than step 0, which it saved. The host was restarted again while new hosts arrived. The ledger then named step 0 as the reserve, the newer one was deleted, and `instep recover` gave up every step.
With one restart, nothing was lost. Who found it was not recorded.

**Cause.** A newer reserve was kept only if it was on the one disk that could keep a copy at that moment. That was a new host's, which had neither. And once the ledger named another reserve, nothing remembered the first.

**Fix.** A newer reserve gives way only while its disk is away, and only to one whose disk is here (`durability/lone_disk.rs`). Its host remembers it, [also on its disk](reserve-lost-with-the-ledger.md), and offers it again when it is back.

**Tests.** `an_older_state_does_not_replace_the_reserve_when_its_host_is_restarted_twice` and `a_reserve_that_gave_way_to_an_older_one_counts_again_when_its_host_is_back` in
`crates/sim/tests/scripts/reserve.rs`, which fail without the fix.

**Cost.** None is known.
