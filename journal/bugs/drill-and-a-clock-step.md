# A drill reports a hang if the machine's clock is set during it

**Status:** open. No fix has been tried, and it has no test.

**How it showed.** In one run of `make test`, the machine's clock jumped ahead by 25 s, and two tests of `tests/test_drill.py` failed at that moment. One drill reported
"nothing was committed for 25 s", although its job had committed 160 steps in 12 s without a stall. The other, on three machines, found its `--start-at` already past.
The coordinator's log shows the jump: 26 s between two lines of a start that took 1.1 s by the drill's own timer. The runtime was not affected.

**Cause.** Not traced in the code. The drill's schedule and its workers' histories evidently follow different clocks once the time of day is set.
