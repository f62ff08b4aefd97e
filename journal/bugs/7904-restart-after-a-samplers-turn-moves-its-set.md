# A restart after a sampler's turn moved its set

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** A run that began with steps on other data made the set skip as many items.
- **Cause.** Steps that read nothing paused the job's set only if their process had made a sampler.
- **Fix.** They also do if a sampler of `instep.data` has had the job's last step, which the job's state says.
- **Test.** Scenario 7904 in tests/attacks.
- **Cost.** A run that goes from the sampler to `data[position]` needs `step.use` if its first step reads nothing.
