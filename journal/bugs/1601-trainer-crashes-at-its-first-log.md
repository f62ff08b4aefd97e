# The Trainer dies at its first log on a GPU

Status: fixed.

- **Found by** an independent review of the code for GPUs, by reading.
- **How it shows:** "No backend type associated with device type cpu" at the first log, and again in every restart.
- **Cause:** `TrainerRun` made `_tr_loss` in host memory, and the Trainer gathers it through Accelerate's NCCL group.
- **Fix:** it is made on `args.device`, as the stock Trainer's is.
- **Test:** the first example of docs/trainers.md with `logging_steps=5`, which needs a GPU. The fix has run only on a CPU.
- **Cost:** the writer reads one more number from the device in each step.
