# A drill reported a hang if the machine's clock was set during it

Status: fixed.

**How it showed.** In one run of `make test`, the machine's clock jumped ahead by 25 s, and two tests of `tests/test_drill.py` failed at that moment. One drill reported
"nothing was committed for 25 s", although its job had committed 160 steps in 12 s without a stall. The other, on three machines, found its `--start-at` already past.
The runtime was not affected.

**Cause.** The drill stamped its events with the time of day. A history counts on the monotonic clock from its worker's birth, which was a time of day too. So after a
jump the drill's end, and every later worker, lay far from the earlier workers' records. A drill that was started again on one of many machines read the time of day anew.

**Fix.** A drill reads the time of day once, as an offset to the monotonic clock, and passes that offset to its stand-ins (`crates/workload/src/clock.rs`). On many machines
it keeps the offset in `--out` with the machine's boot id, and takes it up if it is started again. The copy for `old_disk` allows for a clock that is set back; that part has no test.

**Test.** `tests/test_drill_clock.py` moves the time of day both ways with a preloaded library. Its tests fail without the fix.

**Cost.** None. `--start-at` is still a time of day, so the clocks must agree when the drills are first started, and after a machine's restart.

**Review.** An independent review read the fix, and ran nothing. The monotonic clock stands still while a machine is suspended, so a drill on many machines
would then be behind the others on that one. No fault of a drill does that.
