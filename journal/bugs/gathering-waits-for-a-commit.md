# On one machine, workers waited a minute for one that was waiting for their snapshot

Status: fixed.

**How it showed.** `--faults StoreDamage,SecondLedger,ChangeStore --trace 504204145`, just after `05eda2c`. Some workers end a step with `advance` and one with `commit`. The store, which was changed a moment ago,
loses objects, and a new term begins without members. The job then stands still for 60 s. A sweep of the simulator found it.

**Cause.** The commit waits for a snapshot from the workers that have applied the step. Those are admitted once no other worker is on its way, and the one in `commit` counted as such.

**Fix.** A worker that waits for its step's commit doesn't count as on its way.

**Test.** `workers_on_one_machine_do_not_wait_for_one_that_waits_for_their_snapshot` in `crates/sim/tests/scripts/store_change.rs`, which fails without the fix.

**Cost.** Such a worker may join one epoch after the others.

**Review.** An independent review played it with one and two hosts, with a `--min-workers` that needs every worker, and with a worker killed during the wait.
The step was committed within 15 s in all five variations.
