# 401: A host that can't be dialled was admitted and removed several times a second

Status: fixed.

**How it showed.** A host joined whose port was blocked, or whose `--advertise` was wrong. It was admitted, broke the step, was
removed, and was admitted again 0.2 s later, for as long as it ran. The check of the promises found the same with a host whose large
outgoing packets were lost: about 90 removals a minute. An independent review of `17b4704` found it.

**Cause.** A host that was removed for a broken link only had to dial the other end to come back. That tests neither the other
direction nor large packets, and the removal was not held against it.

**Fix.** Such a removal also keeps the host out for 1 s, then 8 s, then 64 s (`coordinator/broken_links.rs`). The wait ends
at once if the members that it had trouble with leave. A probe now also checks the id of the host that answers, since a
peer's loopback address could lead the prober to itself (`another_host_at_the_address_does_not_pass_for_the_peer` in `agent/src/peers.rs`).

**Test.** `tests/test_links.py::test_a_host_that_cannot_be_dialled_is_tried_ever_more_rarely_and_is_told_why`, which fails without
the fix. Scenario 401 passes, and so does the check's job `host_loses_large_packets`.

**Cost.** After its third removal in a row, a host may be back only 64 s after its link is mended. A job that needs it for
`--min-workers` waits that long. Each further try costs the job a step or a few seconds. A new leader begins again at 1 s.
Hosts have a new first message, `Purpose::Probe`, and a probe takes one more round trip.

**Review.** An independent review put one of two, three and four hosts behind a proxy that stalled each connection at
its first large packet, and mended it after 30 s. With three and four, only that host was removed, three times. With two
hosts and no store the other one was removed, and the job waited for a second copy and said so. All were members again
within 48 s of the repair.
