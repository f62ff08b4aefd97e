# Workers with one more micro-batch were removed as stragglers

Status: fixed.

**Found by** an independent review of the core.

**How it showed.** After two of 24 workers were preempted under `global_batch`, equally quick workers were removed five times in 21 steps.

**Cause.** The rules for stragglers and for thin lines assumed that the samples of those who leave go with them. Under a global batch the rest get them.

**Fix.** Both rules now predict the step from the largest share that one of the rest would get (`Pace::largest_share`).

**Cost.** Under a global batch, a member at half speed stays if its removal would give another member twice the work.

**Test.** Scenario 1101.
