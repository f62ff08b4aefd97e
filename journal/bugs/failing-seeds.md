# Five seeds of the last sweeps fail

**Status:** open. There was no time to trace them fully, or to try a fix.

**How it showed.** An independent review found them in the sweeps of `005b9ed6` ([sweeps.md](../sweeps.md)). They have been seen in the simulator only, and each takes 5 to 28 faults.

| arguments of `instep-sim` | what the oracle objects to |
| --- | --- |
| `--trace 921053277` | A lost copy of a piece of step 32 is not replaced within 5 s. One copy remains. |
| `--trace 921041158` | `instep recover` takes 23 s to answer, where 20 s are allowed, because of an unreadable object. |
| `--everyday --trace 920053667` | The only member's machine restarts, and the job still waits for a sign of life from the dead process 20 s later. |
| `--everyday --trace 920019314` | A finished job is run again. A host whose workers have ended is not dismissed within 20 s, and `status` gives no reason. By reading, it leaves after 40 s. |
| `--everyday --trace 920019250` | A finished job with a large state is run again. Its workers wait for over 20 s while the leader [reads the last snapshot back](last-snapshot-damaged-by-the-store.md), and `status` gives no reason. |

The last two come from rules that were added after `a5b0a7f4`, and the others may too. Those rules were kept, since they prevent the loss of committed steps.

**Test.** `the_seeds_that_the_last_sweeps_found_pass` in `crates/sim/tests/seeds.rs` is expected to fail.
