# 349: The password in an `--etcd` URL was logged

**Status:** fixed.

**How it showed.** A coordinator wrote the whole URL into its log whenever a call to etcd failed.

**Cause.** The URL was accepted, although the client makes no use of a password in it.

**Fix.** A URL with `@` is refused without being repeated, and the error names `--etcd-user`.

**Test.** `a_url_with_a_password_is_refused_without_repeating_it` in `crates/storage/src/ledger/args.rs`. Scenario 349 failed without the
fix, and passes.

**Cost.** None.

**Review.** An independent review found a password with a comma refused too. But the same leak was open for stores: `s3://KEY:SECRET@bucket`, and a
password in the bucket's endpoint, were repeated in errors. Both are now refused (`test_a_password_in_a_stores_url_is_refused_without_being_repeated`,
which fails without that). Keys among a URL's options did not leak.

**A second review** found that an `@` in a directory, a prefix or an option is accepted, as it should be. But a secret that begins with digits and a `/` was
taken for a port, and was repeated in errors. A bucket has no port, so that is refused too, and the test above has the case. An endpoint at an IPv6 address with
an `@` in its path is no longer refused. In an endpoint, such a secret still can't be told from a port and a path.
