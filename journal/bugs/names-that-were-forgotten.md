# Trouble with name servers broke up a fleet whose hosts knew each other

Status: fixed.

**How it showed.** Four hosts advertised names, and each lookup took 5 s, as when the first name server is down. A fifth joined after eleven minutes, and the leader
removed one host after another until one was left. And while lookups failed altogether, no host found its coordinator again after that had restarted.
An independent review found it.

**Cause.** After a broken link every host dials all its peers anew ([402](402-connections-that-stay-dead.md)). The addresses that bridge a slow lookup ([404](404-slow-lookup-or-dead-address.md)) were
forgotten after ten minutes without a dial, which is usual for a connection that works. So one broken link made all others fail. A lookup that failed also erased the last addresses.

**Fix.** A name's last addresses are kept until a lookup succeeds, and are forgotten only to make room, beyond 16,384 names (`crates/net/src/lookup.rs`).

**Test.** `a_name_that_has_not_been_used_for_long_is_still_known` in that file, and `test_hosts_find_each_other_and_their_coordinator_again_while_no_name_can_be_looked_up` in
`tests/test_addresses.py`. Both fail without the fix. The run of eleven minutes was repeated with it, and nobody was removed.

**Cost.** About 10 MB on a host that has met that many names. A name that has been deleted is still dialled at its last address, but only a host that finds its own job there stays.
[A newcomer](newcomer-and-slow-lookups.md) has no addresses to fall back on.

**Review.** An independent review let a name's lookups fail and gave its last address to another job's coordinator, as happens when containers stop and start. The handshake proves only the token, so a new host joined
that job, and a waiting `instep init` created it. While a name's last lookup has failed, a host now accepts only a coordinator that has the host's job, and a command accepts none.
`test_the_last_address_of_a_deleted_name_does_not_lead_into_another_job` fails without that.

A second review read that rule for a host without a job and a coordinator that has yet to read its ledger, which are both only tried again. It saw the test fail without the rule.
