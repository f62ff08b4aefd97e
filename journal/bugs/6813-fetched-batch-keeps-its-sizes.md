# A batch that was fetched ahead kept its own host's batch sizes

Status: fixed.

- **Found by** an independent review of the data.
- **How it showed.** One host of two had another `micro_batch`, and each later pass had 6 of 320 items twice.
- **Cause.** A pass began when any member's loader first read it, and sizes were compared only in that step. A later read with other sizes went unseen.
- **Fix.** A pass begins in the step whose positions reach it, and all members compare their sizes there. A sampler's label has the sizes, so it drops a batch that was fetched with others.
- **Test.** Scenario 6813 in tests/attacks.
- **Cost.** A worker that loads the state again drops the batches that it has fetched ahead.
