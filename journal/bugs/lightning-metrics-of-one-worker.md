# Under Lightning, `torchmetrics` saw one worker's batches

Status: fixed.

**Cause.** A metric reduces its state over `torch.distributed`, where each worker is alone. A joiner also lacked the beginning of the epoch. `reduce_fx="max"` and `"min"`, and `all_gather`, had the same fault.

**Fix.** Every step reduces each metric's sums, maxima and minima, and the result is part of the job's state. To reduce them only in `compute`, as DDP does, would lose the share of a worker that is killed before.
The writer submits the whole sum and the others what they have added, so a `reset` between steps needs no rule of its own.

Nothing says beforehand which metrics training will update, and to ask would cost a round trip in each step. So all are submitted, and each is limited to 16,384 numbers.
These are refused by name when training updates them, and stay free for validation: a larger one, one that keeps lists or has its own reduction, and `Running`.
So are an update in `on_train_batch_end`, a `reset` inside a step, and `all_gather` in training.

**What still differs from DDP.** `compute` inside `training_step` sees all earlier steps, but only this worker's part of the present one. What the batch hooks log is the writer's, also with `sync_dist=True`.

**Test.** `tests/test_lightning.py` compares seven metrics with one device's through a kill, a join and a `kill -9` of all, and six with real DDP's through a restart at an epoch's end.
