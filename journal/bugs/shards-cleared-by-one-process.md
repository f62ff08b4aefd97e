# One process's `zero_grad` dropped some rows of a sharded gradient

Status: refused.

**How it showed.** The manual says that `zero_grad` after `backward` drops that worker's batch. One process of a sharded group called it, as a loop does that finds its own loss too large. The step was applied, and was wrong, without an error.
An independent review of groups found it, by comparing with one plain process in float64.

**Cause.** FSDP has reduced the gradients by then. So the call zeroed that process's rows for all batches, and left its batch in the other rows.

**Fix.** The batch can't be taken out again, so the step is refused before it is agreed. If all clear theirs, the group's batch is dropped as before.
At the step's end the processes compare, for each parameter and pass, the factor by which the loop has scaled their rows: 0 if it has cleared them, and 1 if it has left them alone. Rows that are empty or were zeros agree with any.

The first rule compared only the passes after which each process had made some edit. It let three more loops through: processes that clear different parameters, one that divides its gradients while another does not, and one that clears them while another divides.
A fourth cleared them between two backward passes with no forward pass in between, since edits were looked for only before a forward pass. They are now looked for wherever FSDP is about to add to a gradient.

**Test.** `test_one_process_cannot_drop_a_batch_by_clearing_its_shards` and four cases of `test_a_mistaken_program_is_refused`. `test_all_processes_can_divide_their_gradients_even_if_some_rows_are_zeros` is the sound loop.

**Cost.** No further exchange.
