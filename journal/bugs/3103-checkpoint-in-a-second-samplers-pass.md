# A job from a checkpoint loses a second sampler's place

Status: refused.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** A new job went on from a checkpoint half way through a second data set's pass. That pass had only 69 of its 96 items.
- **Cause.** `Places.end` in python/instep/torch/_sampling/turns.py is 0 in a new job, whatever its cursor, so the sampler's first pass begins elsewhere.
- **Fix.** The program states each sampler's place with `begins_at=` and `missed=`, and a job that began with `start_step` refuses a sampler that has neither a place nor those. The state records that it began so, since a sampler may first return much later.
- **What failed.** The first fix took each loop whose `until` was not after `start_step` for a turn that had ended there. That was wrong if the program left those loops out, if the earlier steps differed in size, or if 0.2.0 had made the checkpoint. A first step that it has saved is still replayed.
- **Cost.** A program with one sampler must write `begins_at=0`, since it looks like one that has left a finished loop out.
- **Test.** Scenario 3103 in tests/attacks, and the tests of checkpoints in tests/test_sampler_turns.py.
