# Full lines were taken for broken links

Status: fixed.

**Found by** an independent review of the core.

**How it showed.** Six many-core hosts on 100 Mbit/s committed no step in 90 s, and healthy hosts were removed.

**Cause.** Each lane judged its own connection. A hundred connections overfill a line, so one of them sits in TCP's backoff for longer than the deadline while the same peer's bytes arrive on the others.

**Fix.** The lanes share whose bytes are arriving. A silence does not count while the peer is heard in another lane, nor for as long again, which is the longest that the backoff can still last.

**Cost.** If one lane's connection dies and no relay can bypass it, that is reported later, by up to twice the time that the other lanes need.

**Test.** Scenario 1104.
