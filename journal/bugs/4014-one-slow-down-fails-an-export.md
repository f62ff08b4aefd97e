# One SlowDown fails an export

**Found by** an independent review of the operator's tools.

**How it showed.** A single 503 failed `instep export --store` and `instep fork`.

**Cause.** They read the commit records without a second try.

**It is open.** No fix was finished.

**Test.** Scenario 4014 in tests/attacks is expected to fail.
