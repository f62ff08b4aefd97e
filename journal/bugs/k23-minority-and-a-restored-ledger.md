# K23: Steps that a minority committed are committed again after the ledger is restored

**Status:** fixed for a minority of one host ([716](704-716-one-copy.md)). Open for two or more.

**How it showed.** Without a store, three hosts of five are killed. The other two commit steps, and are lost with their disks. The ledger is restored to
the very step at which the three left, and they return. They are a quorum, so the job goes on and commits those steps a second time.

**Cause.** A running leader needs no majority. Afterwards, all that can be reached is the same, bit for bit, as after a blackout that cost two disks, from which the job must go on by itself.

**Fix.** None. One of the two histories has to wait, and both choices lose more than they save.

- *A majority for every commit* was built and run by an independent review. After an ordinary wave of preemptions it waits for an operator while the survivors' memory is the only whole
  copy, and the next preemptions then lose the job (scenario 43). That needs no restored ledger.
- *A starting leader that hears all of the last hosts* needs an operator after every blackout that costs one machine. It was [built and run](l3-l7-l8-minority-and-another-ledger.md), and loses a spot job whose leader dies with one host.

A job with a store is not affected, and neither is one whose ledger is never restored.

**Test.** `steps_that_two_hosts_of_five_have_committed_are_not_committed_again_from_a_restored_ledger` in `crates/sim/tests/scripts/lone_disk.rs`, which is expected to fail.

**Cost.** None.
