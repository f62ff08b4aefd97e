# Two waits in recovery that the sweep of overtaken steps found

Status: fixed. In both, the job stood still before its first kept step.

| `instep-sim` on a8f1f2e8 or just before | what happens |
| --- | --- |
| `--always overtaking,ending --trace 7414144` | After 25 faults, among them lost disks, a damaged store and restored ledgers, the job has given up its store and lost a slice of snapshot 0. One worker has the uncommitted step 4, and saves it as a reserve. `instep recover --accept-data-loss` answers that the job goes on after step 3, however often it is run. The job never does, and the reserve is not used. |
| `--always overtaking --trace 7300639` | A second run on the same store has ended. The job's two coordinators take turns in office, and each begins the takeover wait of 10 s anew. The wait passes the simulator's deadline. |

**The first.** The leader had saved the worker's state, and was giving returning hosts about 10 s to report their hashes. Meanwhile `status` said that data was lost, and each `instep recover` that it advised began that wait anew.
`status` now names the wait. An earlier reading had blamed `salvage` for not looking at the reserve, which was a wrong guess.

**The second.** The takeover wait counted towards a hindered leader's turn, so the office passed on just as that wait ended. It no longer counts.

**Test.** `the_open_seeds_of_the_overtaking_sweep_pass`.

**Cost.** After a lost ledger, a coordinator that hears no host keeps the office through the takeover wait.
