# 611, case 1: An etcd URL after a space was never used

**Status:** fixed.

**How it showed.** With `--etcd "A, B"` the job stopped when A went, and nothing said that B was unusable.

**Cause.** The check's parser dropped the space, and the client's did not.

**Fix.** Each URL is trimmed.

**Test.** `spaces_around_a_url_are_dropped` in `crates/storage/src/ledger/args.rs`. The first case of scenario 611 failed without the fix,
and passes.

**Cost.** None.
