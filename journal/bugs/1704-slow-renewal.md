# Keys that are slow to renew are never renewed

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** A `credential_process` that took 12 s stopped the job for good.

**Cause.** The renewal ran inside a request, which was dropped after 10 s of silence.

**Fix.** All three clouds fetch their keys in a task of its own, whose limit doubles (`cloud/renewal.rs`). Meanwhile, and if it fails, requests use the last keys.

**Cost.** One short task for each request, and a wait of up to 250 ms for each slow renewal.

**Test.** Scenario 1704 in tests/attacks.
