# 609: `run#1` and `run#2` were one store

Status: fixed.

**How it showed.** A second run with the store `file://.../run#2` took over the store of a first with `run#1`, and went on from
its model. An independent review of `17b4704` found it.

**Cause.** The parser of URLs drops whatever follows `#`. It also reads the relative `file:store` as `/store`.

**Fix.** `Store::open` refuses a URL with `#`, and says to write `%23`. It also refuses one without `//`.

**Test.** `a_url_that_would_be_read_as_another_place_is_refused` in `crates/storage/tests/storage/store.rs`, which fails without
the fix. Scenario 609 passes.

**Cost.** `file:/path` must now be written `file:///path`.

**Review.** An independent review read the change, without running it, and found no fault: a `?` with an unknown option is refused too.
