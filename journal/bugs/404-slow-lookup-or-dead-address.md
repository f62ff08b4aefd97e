# 404: A host never joined if a lookup was slow or a name's first address was dead

Status: fixed.

**How it showed.** With the first name server down, or with a name whose first address lost every packet, the host said
for ever that the coordinator gave no answer. An independent review of `17b4704` found it.

**Cause.** One deadline of 1.5 s covered the lookup and each address in turn, and every try began anew.

**Fix.** A lookup goes on after its caller has given up, and the next try uses its result if a new lookup takes more
than 250 ms (`crates/net/src/lookup.rs`). All of a name's addresses are dialled at once. Both are in `dial`, so they
also hold between hosts.

**Test.** The unit tests in `crates/net/src/lookup.rs` and `connect.rs`, of functions that are new with the fix.
Scenario 404 fails without the fix, and passes with it.

**Cost.** While lookups are slow, a dial may use the addresses that the one before had found.

**Review.** An independent review tried two dead name servers and two dead addresses, with one and three hosts, a store or none, and the host joined. It did not if the name stood for
a leader and its standbys: the host stayed with whichever had answered first. While no link is to a leader, a host now asks a name's other addresses four times a second, and moves to the one that
leads its job (`crates/agent/src/coordinators.rs`). `tests/test_shared_name.py` fails without that. A list of names is still better, since a host then has a link to every standby before a takeover.

A second review killed and paused the leader behind such a name, with a store and without, and steps went on within about 5 s. But while a starting leader waited for its quorum, each host dialled all three addresses
four times a second, for as long as that lasted. It now does so every 5 s. The second test in that file fails without that.

A third review cut the leader behind such a name off from etcd, moved a name from one coordinator to another, and slowed the lookups of etcd's name. Each stopped the job, and is fixed: [one name](one-name-and-a-deposed-leader.md), [etcd](slow-lookup-of-etcd.md).
