# 402: A sender kept a dead connection, and hosts were removed for it

Status: fixed.

**How it showed.** When a NAT forgot one connection between two hosts, one of them was removed and admitted every 1.5 s. After an outage
of 30 s, hosts were removed for links that worked again. An independent review of `17b4704` found it.

**Cause.** Each connection carries chunks one way. Only the receiver notices that it is dead, and it replaced its own connection, not
the sender's. A host also kept its connections while it was no member, with TCP's backoff on them.

**Fix.** An attempt that is void for a link has a cause of its own, `Cause::BrokenLink`, and in the next one both ends of each silent link dial
it anew. A host that had no part in the attempt before dials all its peers. A failure counts towards a removal only if it was followed by that.
Connections are numbered, so that the end of an old one is not taken for the end of its replacement.

With three hosts or more, a single dead connection is still bypassed by way of a third host until the kernel gives it up. That voids no
attempt, so `TCP_USER_TIMEOUT` was not added.

**Test.** `tests/test_links.py::test_a_connection_that_has_died_in_silence_is_replaced_and_nobody_is_removed`, which fails without
the fix. Scenario 402 passes.

**Cost.** Two handshakes for each silent link. At first every host dialled all its peers, which [overloaded wide fleets](overload-feeds-itself.md). A host that can keep its connections but can make no new ones is then
removed. The ledger has a new variant of `Cause`.

**Review.** An independent review made all connections among two and three hosts die in silence three times, ten steps
apart. The job went on each time with the right sums. Hosts were removed for a while, as they are meant to be when a
link fails twice within 10 s.

A second review gave the hosts names that were slow to look up. Dialling all peers anew then made every link fail, which is [fixed](names-that-were-forgotten.md).
