# Three seeds of the long sweeps are open

**Status:** open. `the_open_seeds_of_the_long_sweeps_pass` is expected to fail. None has a script, so a change of timing may hide it.

| seed | what happens |
| --- | --- |
| `--always kept` 1003035844 | A job without a store loses every disk, and its ledger goes back to before any host. That [begins a second history](l6-ledger-from-before-the-first-host.md), which commits one step, and the ledger then goes back again. `instep recover --accept-data-loss` goes on from step 0, although the second history's step 1 could be rebuilt. |
| `--everyday` 1001030937 | No member is left, and a worker has replayed the last step. The leader then says that only one member has hashed that step, and the worker loads the state again. The cause was not found. |
| `--always frozen-states` 1005029149 | A stray run's only worker replays the last step twice, on a ledger that has forgotten the epoch. [The fix for that](lone-replay-of-a-forgotten-epoch.md) does not cure this seed, and why was not found. |

[The record of the sweeps](../runs/long-sweeps.md) lists the other failing seeds, which are waits by design or errors of the simulator.
