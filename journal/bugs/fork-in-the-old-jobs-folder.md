# A fork in the old job's folder overwrote and deleted its checkpoints

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A fork runs the old job's script, with the same `dirpath` or `output_dir`. Under Lightning it wrote over last.ckpt and best.ckpt, and rotated the old job's best files away. The Trainer did both to its `checkpoint-N`.
- **Cause.** The fork took over the callback's state, which names those files as its own. The Trainer takes every checkpoint in a folder for its own.
- **Fix.** The notes say that a job is a fork. Under Lightning a fork deletes and overwrites no file that it has inherited, and so goes on to last-v1.ckpt, as a new experiment does. That holds with `enable_version_counter=False` too. The Trainer has no versions of a name, so such a fork has a subfolder for its checkpoints.
  Notes of 0.2.0 name no job. There [the leader says whether the job is a fork](3710-fork-of-a-released-jobs-last-step.md).
  A restart also looks at every file for those of its last step. It used to stop at the first newer one of another step or job, and then forgot its verdict.
- **Other options.** A refusal would end forks that 0.2.0 ran. Taking every job of 0.2.0 for a fork would leave a stale last.ckpt in each upgraded one.
- **Test.** tests/test_trainers_together.py, and scenario 2904 for a fork of 0.2.0.
- **Cost.** A script must ask the callback or `trainer.state` for a fork's paths.
