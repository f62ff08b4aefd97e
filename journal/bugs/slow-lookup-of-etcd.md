# A coordinator crawled if the name of etcd was slow to look up

Status: fixed.

**How it showed.** Each lookup took 5 s, as when the first of two name servers is down. Every call to the ledger then took as long, and 20 steps were not taken in a minute.
An independent review found it.

**Cause.** A connection to etcd is replaced when it doesn't answer a question within 1 s. For a new connection that second included the lookup, so none was ever kept.
[404](404-slow-lookup-or-dead-address.md) had fixed this only for instep's own connections.

**Fix.** The first answer on a connection may take 20 s (`crates/storage/src/ledger/endpoints.rs`).

**Test.** `tests/test_addresses.py::test_a_coordinator_keeps_its_connection_to_an_etcd_whose_name_is_slow_to_look_up`, which fails without the fix.

**Cost.** A connection that dies in silence before its first answer is replaced after 20 s. Calls go to the other members meanwhile.

**A first attempt** allowed 8 s. With lookups of 10 s, as for two dead name servers, `instep init` then still failed for a minute. The test has both cases.

**Review.** An independent review read the fix and ran its test on a crowded machine, and found no fault.
