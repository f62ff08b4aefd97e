# A Trainer's evaluation before `train` overwrote the best model

Status: refused.

- **Found by** an independent review of suspected losses.
- **How it showed.** A script evaluated for a baseline, and a callback saved the best model on rank 0. After a kill, the new process replaced that file with the untrained model.
- **Cause.** Before `train`, each new process has rank 0, the first weights and the callbacks' first state.
- **Fix.** As [under Lightning](4149-validation-before-fit-overwrites-the-best-model.md), `train` is refused if the program's code has asked for its rank, or saved, in an earlier `evaluate` or `predict`. A subclass's own versions count too, and so does `args.local_rank` (7611). `eval_on_start=True` evaluates inside the job.
- **Test.** Scenario 7009 in tests/attacks, and tests/test_trainer_restarts.py.
- **Cost.** Such a script needs that upgrade step.
