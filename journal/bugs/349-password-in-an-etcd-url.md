# 349: The password in an `--etcd` URL was logged

**Status:** fixed.

**How it showed.** A coordinator wrote the whole URL into its log whenever a call to etcd failed.

**Cause.** The URL was accepted, although the client makes no use of a password in it.

**Fix.** A URL with `@` is refused without being repeated, and the error names `--etcd-user`.

**Test.** `a_url_with_a_password_is_refused_without_repeating_it` in `crates/storage/src/ledger/args.rs`. Scenario 349 failed without the
fix, and passes.

**Cost.** None.
