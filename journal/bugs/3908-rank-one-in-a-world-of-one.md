# Rank one in a world of one

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Lightning script makes `DistributedSampler(data, trainer.world_size, trainer.global_rank)`. Every worker but a host's first failed with "Invalid rank 1". A slice by those two numbers lacked its first item there.
- **Cause.** The strategy gives all but the writer the rank 1, while `world_size` stays 1.
- **Fix.** Inside the four `*_dataloader` hooks, `global_rank` is 0 on every worker. `is_global_zero` still names the writer.
- **Other options.** Rank 0 throughout the setup would make all workers write what a script guards with `global_rank == 0`.
- **Cost.** Reading `global_rank` walks the stack, except on the writer.
- **What is left.** Such a sampler still fails if it is made elsewhere, as in `setup`. That has an expected failure.
- **Test.** Scenario 3908 in tests/attacks, and tests/test_lightning_before_fit.py.
- **The end.** Before the job, every process is now rank 0 of 1, which ends the case in `setup` too.
