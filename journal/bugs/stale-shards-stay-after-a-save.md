# A save left the shards of an earlier one

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** After `save_model`, or a checkpoint of the same step, the folder had the old shards and their index beside the new weights.
- **Cause.** `save_pretrained` removes old shards from the folder that it writes to, and that was an empty draft.
- **Fix.** Files of the same kind of weights that the new save lacks are deleted once it is published.
- **Test.** `test_a_save_removes_the_shards_of_an_earlier_one` in tests/test_trainers_together.py.
