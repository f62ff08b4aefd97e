# The window outlives its leader

Status: current.

## The problem
Steps wait once the oldest uncommitted one is 10 s old, which bounds what a blackout can cost. Only the leader knew when a step was agreed, and each new one
took the steps that it inherited for new. An independent review cut the hosts off from the store and restarted the leader every 8 s (scenario 5103).
The unsaved steps then spanned 42 s, while `status` and the alerts said 10 s. The simulator's oracle missed it, since it began its own count again in each term too.

A pause of the only coordinator had the same effect, because the age was taken from the clock that stands still while its process does.

## The options
| option | why not |
| --- | --- |
| Put the wall-clock time of each step in the ledger. | No clock has to be right. A new leader whose clock is behind would open the window by that much. |
| Treat every inherited step as 10 s old. | It is safe, but steps would wait for a commit after every takeover, and for a whole snapshot if commits are by snapshot. `status` would be wrong in the other direction. |
| Put the time since the last step in each entry, and add those up. | It misses the time without entries, which is all of it once the window is full. It also changes a saved type. |
| **Every process keeps the ages on its own monotonic clock, and a host and a new leader exchange theirs.** | This was built. |

## The rule
`step_ages.rs` has it. Each side keeps the greater of two ages, so an age never shrinks, and it passes from process to process without any of them having seen the step agreed.
An age is sent in a welcome, in the first heartbeat after it, and in the answer to a starting leader. No step is agreed without a vote from every member's host, and that comes after
the heartbeat, so the window is right from a term's first step. A leader that can't begin its term, as during an outage of the store, reports the true lag too.
The time since the last commit travels in the same way.

An uncommitted step lives only in hosts' memory, so if every process that knew its age is gone, the step is gone too. Nothing is saved, and no message was added.

The alert on the lag now looks at the last minute, so that the gap in the metrics during a takeover doesn't begin its `for` again.

## Tests
`crates/sim/tests/scripts/window.rs` and scenario 5103. The oracle in `crates/sim/src/window.rs` now counts across terms and pauses, so every sweep checks the rule.

## Cost
Those three messages grow by about 25 bytes for each uncommitted step.
