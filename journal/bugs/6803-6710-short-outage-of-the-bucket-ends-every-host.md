# A short outage of the data's bucket ended every host

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** After 6 to 30 s of outage, every worker had used up its restarts. An export and a fork gave up after 0.6 s too.
- **Cause.** All callers shared the pauses of 25 and 100 ms, which suit only a request that a leader will order again. Six loops repeated requests, and a server that is away looked like one that refuses.
- **Fix.** crates/storage/src/retry.rs has the one loop, and each caller chooses `Briefly` or `ThroughOutages`. A failed connection and the statuses 408, 500, 502, 503 and 504 are an `Outage`. That, a stall and a SlowDown are repeated for ten minutes, with a warning after 2 s. Anything else is reported at once, as are a wrong certificate and a failed request for a token. The restart policy is unchanged, so a program's own reader still needs its own patience, or more `--restarts`.
- **Test.** Scenarios 6803 and 6710, tests/test_outages.py, and the test in retry.rs.
- **Cost.** A mistyped endpoint can't be told from a server that is down. It now gives a warning with the cause after 2 s, and the error only after ten minutes, unless it is interrupted.
