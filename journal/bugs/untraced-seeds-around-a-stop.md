# Some simulated jobs go wrong around a stop and its resume

Status: open.

- **Found by** sweeps of the simulator with `--always steered`.
- **How it showed.** Of 34,000 seeds, these failed. None lost a step or gave a wrong sum.
  1501021929 and 1501026120: a host that started after the resume sent its workers away. In the first, it had heard a restored ledger's count of stops, and then the true one.
  3254: a ledger that went back to before a stop at step 0 lost that stop, although the job has a store.
  1501023494, 1501001884 and 1501004676: after a resume the job finished a loop, and the simulator waited in vain for another.
  1501028884 waits for lost data after damage to the store, and 1501027707 for workers. The last fails on 9aeb2be8 too.
- **Cause.** Only the first is traced. It comes from [the fix of 7401](7401-old-program-outlives-a-stop.md).
- **Fix.** None has been tried.
- **Test.** None. The seeds were found on different commits, and a change of the protocol moves them.
- **Cost.** None yet.
