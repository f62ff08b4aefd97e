# A member that had just been removed saved no reserve

Status: fixed.

**How it showed.** In a job without a store, one host was removed as a straggler, and the others took one more step and were lost with their disks. That host had the only state, and saved no
[reserve](no-reserve-after-a-restart-or-a-notice.md). `instep recover` gave up every committed step.
Who found it was not recorded.

| case | cause | fix |
| --- | --- | --- |
| It has a notice, from before or after its removal. | Only a worker that had replayed its last step counted as a spare. | One that was removed before it was told to end its loop stays as any spare does (`host/workers/last_copy.rs`). |
| It has a later notice, or none. | The leader admitted it as the only member, and ordered snapshots of a step that it could not fetch. | Such a member is always removed, and is no candidate while the job stands still. It offers the state that it has. |
| Its notice came while it was cut off from the leader too. | The news of later steps and snapshots had waited on the link, and ended its stay. | What a host hears in the first 200 ms of a stay, or after a silence, doesn't end it. |
| It hears no coordinator until its machine is taken. | Only a leader asked for a reserve, and only the host's memory described it. | After 1.5 s the host saves one unasked. It keeps the description on its disk, and tells the next leader (`host/own_reserve.rs`). |
| The others had saved a newer snapshot. | No state from before the job's snapshot was saved, and the log no longer described its step. | The host remembers that step's attempt, cursor and hash. The snapshot becomes the reserve, no commit record names it, and trims spare it (`reserve.rs`). |

The steps that only the lost hosts had can't be saved, and [nor can a state whose machine goes before it is written](lone-host-is-killed-while-it-waits.md).

**Test.** The scripts in `crates/sim/tests/scripts/removed_member.rs`, and the three in `reserve.rs` that begin with `so_does_a_member_that_was_removed`. Those that expect a reserve fail without the fix.
`tests/test_lone_host.py` gives a real host its notice while no coordinator runs.

**Cost.** Without a store, such a worker leaves up to two steps after its notice, or after 6 s if no step runs. A host's roster has two more fields, and its directory may have two more files.
A host that has a notice and hears no coordinator writes the whole state, and stays until that is done.

**Attempts.** Offering the state without a notice once made `without_a_store_a_cut_just_as_the_third_host_rejoins_does_not_keep_the_healthy_hosts_out` stand still, and was undone. That script passes with the present fix.

**Review.** An independent review of the first row played nine variations in the simulator. It found the other three rows, and [another bug](recover-passes-over-the-reserve.md).

A second review played about 750 scripts with one or two workers on a host, states of 64 MB and 15 GB, loops that borrow the state, and notices to the host or the worker during four kinds of fault. It found these, and each has a script that fails without its fix.

| case | fix |
| --- | --- |
| The state had drifted. | See [the drifted reserve](drifted-reserve.md). |
| Another host had kept a reserve from long ago, so a starting leader asked for no newer one, and `instep recover` gave up all steps since. | It asks unless a saved reserve is as new. |
| A member that had a notice of its own left its loop, and its host saved nothing. | A worker that waits for its release is copied from too. |
| The disk hung after the last slice, and the host never exited. | It waits 8 s for the description to be written. |

A third review found two more, and each has a script in `removed_member.rs` that fails without its fix.

| case | fix |
| --- | --- |
| The others were lost while a commit record was on its way, and new hosts came. A spare that returned was never told what is committed, became a member, and saved nothing. | While no member is left and a piece is lost, hosts are sent the last committed record. |
| The ledger named a newer reserve whose disk was lost, so a state from before the job's snapshot was not saved. | That reserve gives way while its disk is away, and counts again when it is back. |
