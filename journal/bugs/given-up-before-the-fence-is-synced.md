# A step that a worker was told is given up gets a receipt

**Status:** open. A fix is left to try.

**How it showed.** By reading, and then in a script. With a store, workers apply a step with `advance`, and the leader is paused before its commit record lands. A leader on a copy of the ledger gives the step up.
One host hears that, tells its worker, and loses power. The store loses the second leader's fence, and the other hosts that had followed it are away. The first leader wakes and commits the step, although that one host is back.

That breaks the promise that a step which is given up has no receipt, ever. No committed step is lost and no state is wrong, since the worker has loaded the state again.

**Cause.** A host tells a worker of a *refused* step only once it has synced the fence (`host/refusals.rs`), so that it can stop the first leader later. `Host::give_up_steps` tells of a *given-up* step at once.
A host whose disk has failed waits in neither case. [L11](l11-refused-step-and-a-lost-fence.md) differs in that the host which knows is away.

**Attempts.** None. The notice could wait for the fence as a refusal does, and the worker would have to be sent nothing of the new term meanwhile. That would leave only the failed disk.

**Test.** `nor_does_it_if_that_workers_host_loses_power_at_once` in `crates/sim/tests/scripts/refusals.rs`, which is expected to fail.
In the script before it the host has time to sync the fence, and the step is computed again.

**Cost.** None.
