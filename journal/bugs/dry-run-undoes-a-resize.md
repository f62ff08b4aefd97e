# A dry run of `instep recover --dir` undid a resize

Status: fixed.

**How it showed.** An independent tester of the operator's tools started a job on one machine with `--max-workers 3`, resized it to 1 and killed it. After `instep recover --dir`,
the same `instep run` had 3 workers again.

**Cause.** The command's own coordinator claimed the ledger with the default limits. That counted as a start with other flags, and so did the next run.

**Fix.** That coordinator has no limits (`Config::limits` is `None`), and its claim repeats those in the ledger.

**Test.** `test_a_dry_run_on_a_directory_leaves_a_resize_alone` in `tests/test_recover.py` fails without the fix. The tester's case now keeps its limit.

**Cost.** None.

**Review.** An independent tester tried this on `31042c7f`, on real processes. The original case kept its limit.
