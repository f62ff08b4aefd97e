# Views of shards came back as copies

Status: fixed.

- **Found by** an independent test of sharded states.
- **How it showed.** An optimizer that stepped through `p.detach()` never changed the model, and an average that read `model.state_dict()` stayed at the first weights. Both jobs exited with 0. After a kill, 8 committed steps could not be replayed.
- **Cause.** The state did not record which shards share memory, so a load parted them all. It did not record their strides either, so a shard with odd strides on an axis of length one failed the check after a load.
- **Fix.** The state has [a record of its shards](../shard-layouts.md), and the code that restores plain arrays restores them from it. Sharing that the record cannot describe is refused. A job of 0.3.0 keeps the copies that it has saved.
- **Test.** Scenarios 6301, 6306 and 7605 in tests/attacks, tests/test_shard_layouts.py and tests/test_released_groups.py.
- **Cost.** 0.8 ms for each reading of a state of 873 shards, which an 8B Llama has under AdamW.
