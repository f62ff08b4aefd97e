# Under DiLoCo, an epoch's sampler begins too early

Status: refused.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** With `local_steps=10`, and a sampler for each epoch of 25 steps, 65 of 400 items were left out of the second epoch. It is new since 0.2.0.
- **Cause.** `Sampling.origin` (python/instep/torch/_sampling/arguments.py) begins a pass at the end of the job's last step, and not of the last local step.
- **Fix.** A change of sampler inside one of the job's steps is refused before that step is agreed.
- **What failed.** The pass at first began after the local steps that the earlier sampler had had. That was right only with one worker, as [2402](2402-second-set-of-shards-begins-in-mid-pass.md) explains, and a job can gain a second at any time.
- **Test.** Scenario 2403, and tests/test_sampler_turns.py.
