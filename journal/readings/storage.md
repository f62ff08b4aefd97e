# Second readings: the store and the disks

An independent review, which wrote none of the code, read each change to an existing test that came with the fixes to the store, the
starting leader and the hosts' disks. It asked whether the old test was wrong, and whether the new one is as strict.

| commit ("Replace test: ...") | verdict |
| --- | --- |
| wait for the stray run's record before discarding it | Right. A record that was still on its way escaped the hold, so the scripts met another case than their own. Their demands are unchanged, and each still fails with its planted bug, `rival-below-the-fence` or `rival-below-a-late-put` |
| a silent store is given up after 10 s, and not after 5 s | Right, and stricter. The old test demanded the behaviour of [bug 210](../bugs/210-short-outage-gives-a-store-up.md). The new one demands that the store is kept at 5 s and given up at 10 s |
| count reloads before the job is stopped and its hosts start again | Right. The review played the old form with 60 timings, and it failed because a host was started again after the job had finished, and loaded the last snapshot. The new form passes those timings, also demands the new store and three members, and still fails with the planted bug `closing-record-drops-agreed-steps` |
| a directory's job is in its files' names, not in a label | Right, since the label file no longer exists. The storage test is stricter, as it deletes every other file. The check of foreign directories now demands that the other job is named |
| the oracle never counts a witness without its record, and knows the ledger's signs | The first half is stricter. The second was **too wide:** it excused a wait by a sign that the leader had itself put in the ledger, so a false sign would have excused itself. **Tightened:** a sign counts only up to the newest piece that an agent has really found on a disk without its record. That passes every script and the seeds of `seeds.rs`, and has had no second reader |
| hosts whose commit records are corrupt are no part of a quorum | Right. The old cases demanded what the documents then promised, but that rule lost a committed step ([701](../bugs/701-715-later-pieces.md)), and the two histories can't be told apart. The new cases demand a wait with its reason, and that the operator's command loses no step. The damage is now certain, and a further case keeps the old demand for disks whose records are sound. The cost in availability is recorded |
| a port before an at sign no longer shows that a URL has no password | Right. `http://host:9/a@b` is also a user with a password, so the old test demanded a leak. It also drops `http://[::1]/a@b`, which is not ambiguous. But the function now judges only a store's URL, which never begins with `http`, and the three cases that can occur are still demanded. No page allowed an `@` in an endpoint: fleet.md only names `AWS_ENDPOINT`, and upgrading.md records the refusal. Among a URL's options the advised `%40` is decoded once and refused again, so there it must be `%2540` |
| a record after an accepted loss also has that loss's generation in last_loss | Right, and as strict. The old record had a new generation without `last_loss`, which only a change of the store makes, and that gives nothing up. Every fence of a loss sets both. The test fails if `Reserve::counts_for` ignores `last_loss`, and the next commit adds the opposite demand for a move |

The review also listed every line that the fixes themselves removed from tests, the simulator, the model and the planted bugs. Those changes
follow new names and fields, or keep a planted bug applicable, and none weakens a demand. The simulated store now counts its fillers against its quota.
