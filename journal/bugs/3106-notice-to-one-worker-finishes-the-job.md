# A notice to one worker finishes the job

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `enable_jit_checkpoint`, one worker got SIGTERM. `train` returned on all after step 13 of 60, and a second run took no step. A notice to the host was handled well.
- **Cause.** transformers' handler keeps instep's out, and its callback sets `should_training_stop`. `Run._do_all_stop` in python/instep/_trainers/run.py passes that on, and the state keeps it.
- **Fix.** The Trainer puts back the handler of SIGTERM that it found, so a notice makes that worker leave, as without the setting.
- **Cost.** No `checkpoint-N` is written at a notice. The job has saved the step itself.
- **Test.** Scenario 3106 in tests/attacks.
