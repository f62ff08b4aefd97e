# A group did not meet after one process had made a group of one

Status: fixed.

- **Found by** an independent check of the fixes that followed 0.3.0.
- **How it showed.** A wrapper had process 0 run a script with `WORLD_SIZE=1` first. The training's `init_process_group` then waited in every process.
- **Cause.** The fix of 6901 counts each process's groups in the launch's file, and the counts differed. No release had this.
- **Fix.** A group of one never uses the file. A process that alone repeats a failed `init_process_group` would still be out of step, which has not been run.
- **Test.** Scenario 7805 in tests/attacks.
- **Cost.** None is known.
