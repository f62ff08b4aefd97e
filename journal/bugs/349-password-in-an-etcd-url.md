# 349: The password in an `--etcd` URL was logged

Status: fixed.

**How it showed.** A coordinator wrote the whole URL into its log whenever a call to etcd failed.
An independent review of `17b4704` found it.

**Cause.** The URL was accepted, although the client makes no use of a password in it.

**Fix.** A URL with `@` is refused without being repeated, and the error names `--etcd-user`.

**Test.** `a_url_with_a_password_is_refused_without_repeating_it` in `crates/storage/src/ledger/args.rs`. Scenario 349 failed without the
fix, and passes.

**Cost.** None.

**Review.** An independent review found a password with a comma refused too. But the same leak was open for stores: `s3://KEY:SECRET@bucket`, and a
password in the bucket's endpoint, were repeated in errors. Both are now refused (`test_a_password_in_a_stores_url_is_refused_without_being_repeated`,
which fails without that). Keys among a URL's options did not leak.

**A second review** found that an `@` in a directory, a prefix or an option is accepted, as it should be. But a secret that begins with digits and a `/` was
taken for a port, and was repeated in errors. A bucket has no port, so that is refused too, and the test above has the case.

**A third review** showed such a secret in an endpoint, where it can't be told from a port and a path. So an endpoint may now have no `@` at all, and one in its path must be written `%40`.
An endpoint with `?` or `#`, which never worked, is refused too. The rest of a secret with a `&` was repeated as the name of an unknown option, so that error now gives only its number.
`test_nor_is_a_secret_that_looks_like_another_part_of_a_url` in `tests/test_logs_and_privacy.py` fails without these. A secret in a prefix is still shown, as part of the store's name.

**A fourth review** put a secret into twelve options of a store's URL, among them a proxy's URL and values with `?`, `/`, `@` or a line break, and gave two such URLs to `instep store`. Neither an error nor the leader's log repeated it.
