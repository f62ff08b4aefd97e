# A late `zero_grad` dropped a batch in silence

Status: refused.

- **Found by** an independent review of the manual's caveats.
- **How it showed.** From step 2 on, `zero_grad` between `backward` and `advance` left that worker's batch out, although its samples were committed.
- **Cause.** The check took it for a loop that drops a bad batch.
- **Fix.** It is an error in every step, unless the program passes `local_edits=True`. Gradients that were zeros or not finite may still be cleared, since they would have trained nothing. A sharded group judges that by all of its shards, which the first fix did not (7610). Under the trainers the call is always meant, since the loop is not the program's, so it stays allowed (7603). Under DiLoCo a local step is the loop's own, and may be dropped as in plain PyTorch.
- **Test.** `test_clearing_them_in_a_later_step_is_an_error_too` and the next in tests/test_torch_habits.py, and the tests of `drop_batch` in tests/test_torch_sharded_refusals.py.
- **Cost.** A loop that drops finite batches on purpose needs an upgrade step. The first step that clears gradients without a checksum is computed again.
