# Nobody saved the final model

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** The writer was killed in the last evaluation. The survivor exited with 0, and its `save_model` wrote nothing.
- **Cause.** The last writer was chosen once, before that evaluation, and only it saved.
- **Fix.** It is chosen again afterwards, and logs what the lost one did not. Once the job is closed, the other workers watch the output folder until the file is newer than the last step. One of them writes it if no draft has shown life for 10 to 20 s.
- **Test.** Scenario 1411 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** Every worker waits for a save after the job. Hosts that don't share the folder each write their own copy after that wait. `save_state` and a script's own files are still the writer's alone.
- **Other options.** Keeping the job open after `train` would need the model to stay unchanged, and loading the best checkpoint changes it. Letting every worker write multiplies the bytes by their number. Neither was built.
