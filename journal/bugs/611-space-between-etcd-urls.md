# 611, case 1: An etcd URL after a space was never used

Status: fixed.

**How it showed.** With `--etcd "A, B"` the job stopped when A went, and nothing said that B was unusable.
An independent review of `17b4704` found it.

**Cause.** The check's parser dropped the space, and the client's did not.

**Fix.** Each URL is trimmed.

**Test.** `spaces_around_a_url_are_dropped` in `crates/storage/src/ledger/args.rs`. The first case of scenario 611 failed without the fix,
and passes.

**Cost.** None.

**Review.** An independent review found the same fault in `--join "A, B"`, where B was never reached, by hosts or by commands. Those addresses are now
trimmed too (`test_an_address_after_a_space_is_used`, which fails without that). A comma at the end of `--etcd` is refused.
