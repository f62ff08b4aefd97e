# The structure of the coordinator

Status: current.

## The problem
At 759261fb, 53 of the coordinator's 94 files formed one cycle of imports. `leader.rs` had 828 lines and `message.rs` 814, and nearly every feature had to edit both.
`durability` called back into `Leader`, which wrote four fields of `Snapshots`. The host's `Worker` had 20 flags, and `protocol` had three assertions.

## What was done, and how it was checked
The first five steps were compared with 759261fb on 1,000 seeds of the simulator: the tallies of all events, and the whole stories of eight seeds, were the same byte for byte.
`election` was separated later, and has only passed the tests.

| step | result |
| --- | --- |
| Folders by topic, and the field's own names for the main types. | It removed no cycle by itself. |
| Facts that several parts derive from the context, such as `has_state`, `is_leaving` and `lateness`, moved to `shared`. | That removed most edges between folders. They had been borrowed from whichever part first needed them. |
| `leader.rs` split into events, decisions and consequences. Dismissal, winding down, timing and healing became parts. | No part imports `Leader`. |
| An operator's commands read a `LeaderView`, and return an outcome. | `operator` no longer steps the coordinator down by itself. |
| Flags of the host's `Worker` that depend on each other became four enums. | Seven of the 20 flags are gone. |
| The simulator asserts 20 invariants after every event. | None was broken in 9,500 seeds or in any script. |

## Options
- **Snapshots and the hashes of results need each other.** A snapshot's proof asks whether one voter is enough, and the hashes ask how well the job is protected. Moving `Protection` to `shared`
  would have taken most of `replication` along. A trait of three methods, `ReportedHashes`, was smaller.
- **A crate for each layer** would let the compiler keep the walls. It would also make every field of the context public to the workspace, so a test of the imports does it instead.
- **One enum for the whole `Worker`** was not built. The flags that are left are independent: a worker can have a notice, be flushing and be stranded at once. Folding them would change behavior.
- **`debug_assert!` in the machines** was not used for the invariants. The fuzzers send well-formed but impossible messages, which must not panic.

## The host's `Worker`, and `host/mod.rs`
`host/mod.rs` had grown to 896 lines, and `Worker` still had 13 flags. Four of its optional fields described one attempt, and an assertion had to say which of their combinations were possible.

| change | result |
| --- | --- |
| `host/mod.rs` was split by topic. | It has about 300 lines. |
| `opened`, `awaited`, `dropped` and `refused` became `Offer`. | Five states in place of 16 combinations. The assertion is gone. |
| Eight flags and two optional fields became `Dismissal`, `Judgement`, `Fitness`, `Readiness` and `Flush`. | Each transition has a name, and no file outside `workers/` writes a field. |
| `has_lost_initial_state` followed from `last_sent`, and `is_comparing` moved to `FirstTry`, its only reader. | Three flags are left, each a fact about the past: `is_away`, `was_removed` and `has_seen_job_run`. |

`Dismissal`, `Judgement` and `Readiness` each have all four combinations of their two flags, so they exclude no state. Reading the code ruled none out, and dropping one might have changed behavior.

The result was compared with 9261a096. For seeds 0 to 299, the stories with every message (1.06 GB) have the same checksums. For seeds 300 to 1299, the tallies of all events are the same.
The old fields could express three things that the states can't, and no seed showed any: a dropped attempt outlived the offer of a worker that had drifted, a flush inherited the stall of the one before it,
and a worker that was given up for its ties was fed again once they were settled.

## A newcomer's change
A reader who had not seen the code began with ARCHITECTURE.md, and made two trial changes, each in one file and with a new test. Stragglers were let go from 12 members on, and not 16.
A snapshot was ordered when the log had a third of its room, and not half. Both new tests passed at once. Of the crate's other 299 tests, only the table of the changed saving rule failed, as it should.

| what tripped them | fix |
| --- | --- |
| "Lost, late, slow or cut off" named none of the folder's twelve parts, and "late" and "slow" are different rules. | The row names them. |
| A rule on when to take a snapshot is in `retention`, which the page said only deletes. | The row says so. |
| Each test that needs a host built its greeting by hand, in 14 places. | `Context::connect`. |
| The page didn't say what to run after the unit test, or how to list a folder's topics. | It does. |

The trial of saving was the easier one, since the page names that file as its example.

## Duplicates
A search for runs of six equal lines found no repeated logic in the product's source. What it lists there is signatures, lists of constants, two forwarding properties, the frozen types of format 4, and types that the simulator and the workloads keep apart on purpose.

## The last walls
| problem at b5858eb8 | options | chosen |
| --- | --- | --- |
| Recovery, the store's checks, the lone disk, the failure detector, the leader and the root wrote fields of `Peer`. | Private fields with getters would have changed every reader. A search of the text misses writes. | The fleet lends out a `PeerEntry`, which dereferences only for reading. The compiler then found a write that our search had missed. |
| Any part could write any field of `Context`. | Rust can't hide a parent's write access from its children. | A test lists the one folder that may write each field. It reads text, so a write through a destructured `Context` would pass it. |
| Only the simulator asserted the invariants. | A panic would let one damaged record crash every coordinator at each start, and `instep recover` needs one. | A leader saves no record that breaks one, and begins another term. A checkpoint that breaks one gets a warning when it is written or read. Without a store this costs the leader one more copy of the record for each commit, which was not measured. |

Commit 52de8dba has these changes and the rest of the piece map, and was compared with b5858eb8. Seeds 0 to 999 have the same tallies of all events, and the stories of seeds 0 to 59, with every message, the same checksums.

Of four repeated passages that the last search flagged, one was a set-up in two scripts, and is now a function, like two others in the Python tests. The rest are the frozen types of format 4, and rows of the table of planted bugs.

## What is left
Parts still take the whole `Context` mutably, since it has the queue of actions. Some of their state lives there too (`holds`, `room`, `lone_disk` and `store_health`), because it must outlast a
term or be read by several layers. Its fields are private, and more than one part calls its methods.
