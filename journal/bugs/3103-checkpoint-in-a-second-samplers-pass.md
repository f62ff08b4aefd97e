# A job from a checkpoint loses a second sampler's place

- **Found by** an independent review of the clients and connectors.
- **How it showed.** A new job went on from a checkpoint half way through a second data set's pass. That pass had only 69 of its 96 items.
- **Cause.** `Places.end` in python/instep/torch/_turns.py is 0 in a new job, whatever its cursor, so the sampler's first pass begins elsewhere.
- **Fix.** A loop whose `until` is not after `start_step` counts as a turn that has ended there (python/instep/torch/_finished_loops.py). Its position is that step's share of the cursor. The first step submits the resulting places, so they are in the log, and members that have run other loops get a mismatch.
- **Cost.** Nothing says which version made a checkpoint. One that 0.2.0 made in a second sampler's pass now gets this version's order for the rest of that pass.
- **What is left.** If the program leaves its finished loops out, or the earlier steps differed in size, as under `batch=` with a resize, neither the program nor the cursor says where a pass began. Those two cases of `test_a_job_from_a_checkpoint_finds_where_the_second_samplers_pass_began` are expected to fail. A checkpoint of 0.2.0 has no test.
- **Test.** Scenario 3103 in tests/attacks, and `test_a_job_from_a_checkpoint_goes_on_with_each_samplers_pass` in tests/test_sampler_turns.py.
