# Whether a set waited depended on where a restart fell

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** A run that began with steps on other data made a sampler's set skip as many items. A run that began with a skipped step paused a set that is read by position, and the job then stood.
- **Cause.** Steps that read nothing paused the job's set if their process had made any sampler.
- **Fix.** The job's stage says whether a sampler has had its last step, and only then waits. A first fix asked the samplers' places, which also count steps that no sampler yields.
- **Test.** Scenarios 7904 and 7907 in tests/attacks.
- **Cost.** A step sends 16 more bytes. A run that goes from the sampler to `data[position]` needs `step.use` if its first step reads nothing.
