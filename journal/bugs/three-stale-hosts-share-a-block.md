# Three stale hosts can be the only hashers of a share

Status: open.

- **Found by** reasoning about [the fix for two](7201-stale-hosts-confirm-each-other.md).
- **How it shows.** Three of seven or more hosts run one stale `apply` under the others' version, their ranks are a third of the job apart, and the states differ within one share. That share's saved hash is then theirs, until the window finds the drift within 256 steps. A job that ends at such a step has their state, and a blackout there leaves a log that the right program can't replay. Among nine hosts, 3 of the 84 triples are so placed.
- **Cause.** A share has three hashers, and a saved hash outweighs any majority.
- **Test.** `nor_do_three_with_evenly_spaced_ranks` in crates/protocol/src/audit/tests.rs is expected to fail.

| option | why it was not kept |
| --- | --- |
| Five hashers | It was built. It only moves the bound to five hosts, and each of seven or nine members hashes the whole state twice a step. |
| A majority hashes each block | That is half of the state for every member, 1 s a step at 15.8 GB. |
| The hashers are grouped anew in each step | A host with several workers could then hold every place of a share. |
| A majority overrules a saved hash | Hosts, snapshots and commit records all take that hash as final. It was not tried. |
| Every member hashes a sample of each tensor | It would find a stale program at once, and looks best. It needs new code for devices and groups, and was not tried. |
