# Two waits in recovery that the sweep of overtaken steps found

**Status:** open. Neither was traced to its cause, and no fix was tried. In both, the job stands still before its first kept step.

| `instep-sim` on a8f1f2e8 or just before | what happens |
| --- | --- |
| `--always overtaking,ending --trace 7414144` | After 25 faults, among them lost disks, a damaged store and restored ledgers, the job has given up its store and lost a slice of snapshot 0. One worker has the uncommitted step 4, and saves it as a reserve. `instep recover --accept-data-loss` answers that the job goes on after step 3, however often it is run. The job never does, and the reserve is not used. |
| `--always overtaking --trace 7300639` | A second run on the same store has ended. The job's two coordinators take turns in office, and each begins the takeover wait of 10 s anew. The wait passes the simulator's deadline. |

Both fail on `91ffad0d` too, and `the_open_seeds_of_the_overtaking_sweep_pass` is expected to fail. By the traces and the code, the causes are these.
In the first, the only worker with the state is stalled, and `salvage` looks for no reserve once a worker has the newest state.
In the second, the takeover wait counts towards a hindered leader's turn. Turns double, so that ends.
