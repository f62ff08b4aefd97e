# A repeated save gave other files (1415, 1804)

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** After a restart, the Trainer's best checkpoint was one that it had deleted. After `max_epochs` was raised, Lightning went on in best-v1.ckpt.
- **Cause.** The callbacks' state after step N is saved with step N+1. So a job that resumes after N has the state from before its checkpoint and the files from after it. And the repeated evaluation drew other masks.
- **Fix.** An evaluation is seeded by its step, and each batch of a shared one by its place too. No seed reaches every generator, so the files are asked as well. A Lightning checkpoint begins with a stamp of its job, step and metrics, by which the repeat knows its own files and decides alike. The Trainer takes the verdict in the step's trainer_state.json if the earlier best is gone.
- **Test.** Scenarios 1415 and 1804 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** Each decision lists the folder and reads the start of its newest checkpoint. Files of 0.2.0, or in another format than that of `torch.save`, have no stamp, and still lead to a `-v1` name.
- **Other options.** `global_step` alone can't tell this job's file from that of an earlier experiment of the same length.
