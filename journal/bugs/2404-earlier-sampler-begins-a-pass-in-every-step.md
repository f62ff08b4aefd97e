# An earlier sampler begins a pass in every step

Status: fixed.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** Once a second sampler was made, `index` of the first drew with replacement, and 297 of 800 items were left out of a pass. It is new since 0.2.0.
- **Cause.** `Sampling._takes_over` (python/instep/torch/_sampling/arguments.py) takes any sampler outside the newest group for one that is about to take over.
- **Fix.** Only a sampler for which the step counts can take over. This costs nothing.
- **Test.** Scenario 2404.
