# Under DiLoCo, an epoch's sampler begins too early

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** With `local_steps=10`, and a sampler for each epoch of 25 steps, 65 of 400 items were left out of the second epoch. It is new since 0.2.0.
- **Cause.** `Sampling.origin` (python/instep/torch/_sampling.py) begins a pass at the end of the job's last step, and not of the last local step.
- **Fix.** The pass begins after the local steps that the earlier sampler has had. [2402](2402-second-set-of-shards-begins-in-mid-pass.md) has the design.
- **Test.** Scenario 2403.
