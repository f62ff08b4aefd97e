# 901: A wrong clock stopped a job whose store was a bucket

Status: fixed.

**How it showed.** With a clock 20 minutes behind, S3 refused every request. With 10 minutes, the client kept a role's expired keys for five
minutes at every change. An independent review of `17b4704` found it.

**Cause.** The S3 client signs with this machine's time, and judges by it how long keys last.

**Fix.** After `RequestTimeTooSkewed`, `store/signing.rs` keeps the difference to the answer's `Date`, and signs each request again with the
server's time. The client's own signer takes no time, so this uses the `aws-sigv4` crate. After `ExpiredToken` the client is built anew, at
most once a second and on a blocking thread. This has not run against Amazon's S3.

**Test.** `tests/test_wrong_clocks.py` runs scenario 901, which fails without the fix and now passes.
`crates/storage/tests/storage/clock_skew.rs` has a server check the new signatures.

**Cost.** New dependencies. A machine whose clock is wrong signs each request twice, but hashes its body only once.

**Review.** An independent review ran the scenario with the clock 20 minutes and 10 hours ahead, and with one that jumped between right, 25 minutes
ahead and 25 minutes behind every 4 s. The job went on each time.
