# With one name for all coordinators, hosts and commands stayed with the wrong one

Status: fixed.

**How it showed.** `--join` had one name that stood for a leader and its standby, in a job without a store. The leader was cut off from etcd, and the standby
claimed the office. The host stayed with the old leader, so no step was taken for as long as the cut lasted, and `instep status` with that name showed the old leader.
A host also stayed with a standby if the name had only one address, which had passed to the new leader.
An independent review found it.

**Cause.** A host asked a name's other addresses only while no link was to a leader, and a leader that can't reach its ledger can't know that it was deposed. It asked none if the name had
fewer than two. A command took the first address of a name that answered, so the checks of [411](411-status-from-a-deposed-leader.md) and [607](607-another-job-at-a-standbys-address.md) were left out.

**Fix.** A host also asks whenever its leader has sent no entry of the ledger for 5 s, and moves to a leader with a higher term. It asks every address but the one that it is
linked to (`crates/agent/src/coordinators.rs`). A command treats a name as the list of its addresses (`crates/coordinator/src/client.rs`).

**Test.** The last three tests of `tests/test_shared_name.py`, which fail without the fix.

**Cost.** Such a takeover takes over 5 s, where a list of names takes about one. While no entry is written, each host looks its names up every 5 s and makes one connection to each other address.
With 512 hosts that is 100 handshakes a second for each standby. A silent address of a name now delays a command by 1.5 s.

**Further runs.** Five hosts had one name for three coordinators, each in a network namespace, with a store and without. The leader was cut off from etcd, from the hosts, in one direction and from everything, and was paused
and killed. Steps stood still for at most 5.6 s where it was cut off from etcd and still reached its hosts, and for at most 3 s otherwise.

**Review.** An independent review read the fix with literal addresses, names of both families and deleted names in mind, and ran its tests on a crowded machine. It found only that [a deleted name](names-that-were-forgotten.md) could lead to another job.
