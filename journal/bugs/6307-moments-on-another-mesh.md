# A load put every moment on the first mesh

Status: fixed.

- **Found by** an independent test of sharded states.
- **How it showed.** A job with two named meshes trained and committed, but every resumed process failed in its first `apply`.
- **Cause.** The state did not say which mesh a shard is on.
- **Fix.** [The record of the shards](../shard-layouts.md) has each one's mesh. In a state that 0.3.0 saved, an optimizer's tensor goes to the mesh of its parameter, so those jobs resume too.
- **Test.** Scenario 6307 in tests/attacks, tests/test_shard_layouts.py and tests/test_released_groups.py.
- **Cost.** A tensor on a mesh that the state did not have at `join` is refused.
