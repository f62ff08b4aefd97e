# A slow store never passes its check

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** After an outage, a store that took 5.5 s for each request let no step be committed again.

**Cause.** A check takes three requests. After 15 s the leader began another with a new probe, and ignored the answer to the last.

**Fix.** The leader repeats the order with the same probe, so a late answer counts. The wait for a request's first byte was fixed too, at 10 s. It now doubles up to 80 s, with a further copy of the request every 10 s, so that the end of an outage is noticed as soon as before.

**Cost.** In a long and silent outage, later failures are reported after up to 80 s. The first still takes 10 s.

**Test.** Scenario 1257 in tests/attacks.
