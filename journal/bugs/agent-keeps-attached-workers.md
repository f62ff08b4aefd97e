# An agent kept a descriptor for every worker that had ever attached

Status: fixed. No step was lost.

**How it showed.** In [the soak](../runs/soak.md), the agent whose worker is killed every 20 s gained three descriptors and three mappings a minute. After 22 minutes it held 68 status pages for one worker.

**Cause.** The launcher keeps a worker that names no launch, to judge a child by when that exits. Under `--attach` no worker names a launch, and there is no child whose exit would remove one.

**Fix.** Only an agent that launches workers keeps them. `test_an_agent_keeps_no_descriptor_of_an_attached_worker_that_has_died` covers it.
