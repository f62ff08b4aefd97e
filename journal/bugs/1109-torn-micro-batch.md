# A loss in the last step split a micro-batch

Status: fixed.

**Found by** an independent review of the core.

**How it showed.** The short last step had a micro-batch of two pieces.

**Cause.** A survivor's hand could grow to its new quota although it ended in the short run.

**Fix.** Only a hand of whole micro-batches may grow.

**Cost.** The holder of the short run may have to compute other samples.

**Test.** Scenario 1109.
