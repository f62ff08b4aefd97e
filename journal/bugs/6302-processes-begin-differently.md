# `join` gave every process the first one's masks and rank

Status: fixed.

- **Found by** an independent test of sharded states.
- **How it showed.** Half of the rows were pruned by another process's mask. An optimizer that kept its rank gave half of the tensors twice their update, and the rest none. Both jobs exited with 0.
- **Cause.** The processes' states were compared only after the first load, which had made them equal.
- **Fix.** They are compared before the worker connects, so the job saves nothing of a refused program. Only shards and weights may differ, and copies of the weights, since an unseeded model and its average are sound. Generators may not: one that is seeded by the rank would give every shard the same noise. Nothing says which arrays of `instep.join` are weights, so only its other values are compared.
- **Test.** Scenarios 6302 and 6303 in tests/attacks, and tests/test_group_differences.py.
- **Cost.** One exchange at `join`, and a checksum of the state without its weights and shards. A program whose processes draw other values of the state unseeded must now seed them.
