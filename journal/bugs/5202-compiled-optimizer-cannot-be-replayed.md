# A compiled optimizer leaves committed steps that can't be replayed

Status: fixed.

- **Found by** an independent review that used the product as a new user would.
- **How it showed.** A loop compiled `optimizer.step`, and a scheduler changed the rate. After one kill, the successor could not replay the log, and the advice was to give those steps up.
- **Cause.** PyTorch compiles anew for each rate, and after eight times runs the step uncompiled, which rounds otherwise. So the bits depended on the process's age.
- **Fix.** `apply` [runs nothing compiled](../rounding.md#compiled-code). A step of an earlier release is replayed as the program has it, and a failed replay of one names `torch.compile`.
- **Test.** Scenario 5202, tests/test_torch_compiled_steps.py, and the released job `turns`.
- **Older versions.** PyTorch before 2.6 has no way to turn compiled functions off, so `join` refuses it.
