# One process's `zero_grad` dropped some rows of a sharded gradient

Status: refused.

**How it showed.** The manual says that `zero_grad` after `backward` drops that worker's batch. One process of a sharded group called it, as a loop does that finds its own loss too large. The step was applied, and was wrong, without an error.
An independent review of groups found it, by comparing with one plain process in float64.

**Cause.** FSDP has reduced the gradients by then. So the call zeroed that process's rows for all batches, and left its batch in the other rows.

**Fix.** The batch can't be taken out again, so the step is refused before it is agreed. At the step's end the processes compare after which passes they have edited or cleared a sharded gradient. If all clear theirs, the group's batch is dropped as before.

**Test.** `test_one_process_cannot_drop_a_batch_by_clearing_its_shards`, which fails without the fix.

**Cost.** No further exchange. Processes that clear different parameters after the same pass are not told apart.
