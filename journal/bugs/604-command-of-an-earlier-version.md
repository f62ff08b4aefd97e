# 604: An earlier build's `instep timeline` stopped the job

Status: fixed.

**How it showed.** A running leader read the `instep timeline` of an earlier build as `instep stop`.
An independent review of `17b4704` found it.

**Cause.** The messages had changed while the version in the greeting stayed 1. A variant had been put in the middle of
`Command`, and the decoder ignored the bytes that were left over.

**Fix.** The protocol version is 2. The decoder also refuses a message that leaves bytes over, which catches many a
change for which somebody forgets to raise the version.

**Test.** Both tests in `crates/net/tests/versions.rs`, which fail without the fix. Scenario 604 passes.

**Cost.** The protocol version has changed, so every machine of a job must be upgraded together.

**Review.** An independent review built 17b4704. Its `status`, `stop`, `timeline`, `export`, `recover` and `run` were turned away by a new
coordinator, and the other way round. But its Python package was accepted by a new agent, which then could not decode its messages, since that link
compared only the package's version, which had not changed. The link now has a number of its own, and the old worker fails with "the agent is of
another version". `test_an_agent_is_not_of_the_version_that_an_older_worker_accepts` fails without that.

**A second review** read that change, and found no fault. Nothing makes a developer raise the link's number.
