- **Fix.** In a job, `gather` and its relatives get a `UsageError` outside an evaluation, like [PyTorch's collectives](../scripts-from-ddp.md). Both habits above must delete the call.

Status: open.

- **Test.** tests/test_scripts_from_ddp.py.
