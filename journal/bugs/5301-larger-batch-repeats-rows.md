# A larger batch repeats rows

Status: fixed.

- **Found by** an independent trial of a plain pretraining loop.
- **How it showed.** A job was started again in the middle of a pass, with twice the `global_batch`. Of 800 rows, 160 were trained twice and 160 never, in silence. One more shard did the same.
- **Cause.** The batch sizes and the shards decide which item a position has, and only a sampler compared them.
- **Fix.** [The order is a part of the job's state.](../data-order.md)
- **Test.** Scenario 5301, and tests/test_data_order.py.
