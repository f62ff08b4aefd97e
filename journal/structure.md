# The structure of the coordinator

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

## What is left
Parts still take the whole `Context` mutably, since it has the queue of actions. Some of their state lives there too (`holds`, `room`, `lone_disk`, `store_health` and fields of `Peer`), because it must outlast a
term or be read by several layers, and more than one part writes it.
