# Second reading: the simulator's oracle and unlogged steps

An independent review read what `--save-every` changed in the oracle, which it had not written. It did not run the simulator.
**No check of the five promises has changed, and a job without the flag is judged as before while no step of it is marked unlogged.** The check for needless reloads excuses a little more than [the manual](../../docs/promises.md#what---save-every-gives-up) does.

| change | without the flag | with it |
| --- | --- | --- |
| `window.rs` allows the interval and 60 s. | The same, since the scenario's flag decides. | That is the manual's upper bound. The median of the last snapshots is left to a script. |
| `receipts.rs` lets a worker reload after an unlogged step whose result is undecided. | The same. | Right: the manual gives such steps up in place of a replay. The oracle works out by itself what is undecided. |
| `survivors.rs` counts only a worker, and no host, as the holder of an unlogged step. | The same. | Right. It also counts a worker that has loaded such a step, which is stricter. |
| `unlogged.rs` lets a step be given up if each such worker is dead or unfit. | It never applies. | Looser than the manual, as below. |
| `unlogged.rs` forbids an unlogged step in the log. | It never applies. | A new demand. |

The reading found two gaps, which are closed since. Neither could excuse a wrong sum or the loss of a committed step.

- **The oracle believes the leader's mark.** It never demands that only a job with the flag has unlogged steps, or that a step which ends with `commit` has none. A leader that marked steps wrongly would get the weaker check of reloads. The window of 10 s would still bind it, and a script covers `commit`.
- **A worker is unfit too easily.** The manual gives steps up if their workers *stay* paused, hung or cut off, while another worker waits with the committed state. For the oracle, one such moment since 3 s before the leader's claim is enough, however long that leader has been in office, and no other worker need wait. A worker with a notice, or outside its loop, is unfit too. So only the scripts in `save_every.rs` show that a short pause, an excuse or a notice costs no step.

## The stricter oracle
- A step may be marked unlogged only by a leader that was started with the flag, and only if it doesn't end with `commit`.
- A step that a live worker has may be given up only if that worker's state is wrong, or if it has been paused, hung or without the store for 2 s on end while another worker had the committed state. A notice, or a place outside the loop, excuses nothing.
- A worker whose whole host was paused or cut off from the leader is still judged by `survivors.rs`, as with a log.
