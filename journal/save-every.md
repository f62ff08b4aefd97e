# `--save-every`: snapshots at an interval, and no log

Status: current.

**The problem.** At 5.26 GB and three steps a second, the log and its snapshots write 19.7 GB/s to the store. [Commits by snapshot](commits-by-snapshot.md) write less, but take snapshots back to back, and hold every uncommitted result so that the log can take over.
That is about 160 GB for each host, by arithmetic. With a snapshot each minute and no results held, the store takes 0.26 GB/s, and a host holds three steps.

Dropping the results removes a fact that many rules rested on: that every member's host can save every uncommitted step. `protocol/src/job_state/unlogged.rs` has the table of the rules that take its place.

## The choices
| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who knows that a step has no log? | The step itself: `is_unlogged` is in its entry. Hosts and later leaders need no flag, and logged and unlogged steps can follow each other in any order. | A mode of the leader. A successor without the flag would order writes of results that are gone. |
| What holds such a step? | A worker's state. A host reports the steps in it as it reports results, so recovery and the rule for stranded steps are the old ones. | A second path through recovery. |
| What replaces a replay? | Giving the uncommitted steps up. Each worker in doubt drops its state once its host has read the snapshot, as before a replay. Then nobody holds the steps, and the rule above applies. | Keeping a copy of the state before each step, which is a pass over the state and its memory in every step. Believing a sole survivor, which gives up promise 3. |
| Is a replay used if the results happen to be there? | No. | It would work only in the two steps after a snapshot, and a host that joined from memory lacks them. |
| `commit` | Its step is logged, after a snapshot of the steps before. | No worker has applied that step, so no snapshot can have it. |
| A notice | The leaver's flush orders a snapshot. It leaves with its receipts, and a wave of preemptions finds the job saved. | Letting it go without receipts. That saves snapshots under constant notices, but breaks programs that count on them. |
| A joiner that keeps falling behind | It asks the members again. | Turning the log on for it, as `--save snapshots` does. That brings back the memory and the writes that the flag was given to avoid. |
| When do steps wait? | When the oldest is older than the interval by the median of the last three snapshots' times. | The last time alone: one outage would widen the window. A fixed 60 s: a short interval would then bound nothing. |

The window holds 1,024 steps, since each is described in the job's state. So a snapshot is also due at 512, which is 170 s at three steps a second. Longer intervals need a shorter description of unlogged steps.

The hosts hold two steps, because a listener asks for a lost shard only once the next step is whole. If steps are short they hold half a second's, up to 32 MiB, since a request takes longer than such a step.

## What failed
- **A hung member held the job up for ever.** With a log, a joiner catches up and takes its place. Here the joiner can't become ready, and only a ready one made the leader remove a lone member. Likewise the others' last flush waited for its hash. Now a member is removed if it leaves the snapshot unanswered while somebody waits, and the step is overdue. A script found this. The sweeps had not, since their hangs end.
- **Three rules assumed that a commit follows each step soon.** The detector of stuck members restarted its timer while any step was uncommitted. `status` named a wait for a snapshot after two seconds of lag, in place of the real wait. And a promoted spare waited for a saved hash of the newest step, which the leader now sends it. We found these by reading every comparison of the committed step with the agreed one.
- **The interval does not hold while every loop is in its own code.** We expected a snapshot then, but workers copy the state only in calls to instep. No further step is at risk meanwhile, so the bound on lost steps holds.
- **The oracle** demanded that a step be kept while its members' hosts live, in 9 of the first 4,500 seeds. For an unlogged step it now demands that only of a live, sound worker (`crates/sim/src/oracle/unlogged.rs`). In two later seeds it also objected that a worker which had only replayed a disputed step dropped it. That is the rule, so it is excused for an unlogged step.
- **The only member's host could not use the store** (`--always save-every,ending`, seed 5200583). The window was full, so no step ran, and a joiner with a working store could not copy the state. The steps are now given up after 10 s. Freezing the state while the job stands would lose none, but it needs a saved hash of an uncommitted step.

## Checks
`instep-sim --always save-every` draws intervals from 0.1 to 5 s with every other fault. In a quarter of its runs, some coordinators start without the flag.

After the last fix, 20,100 fresh seeds passed: 8,000 plain, 3,000 with `--everyday`, 2,000 each with `ending`, `kept` and `frozen-states,reckless`, 1,000 each with `long-faults` and `delegates`, 700 with `huge-state`, 300 with `wide` and 100 with `many-steps`.
The check of the promises ran its four jobs for the flag once, before the fixes for hung members and for the store: 7,903 steps and 56 faults broke nothing.

## Figures
These are single runs of 40 s on a busy machine, so only their bytes are worth comparing. The drill ran `thin-store.toml` with two hosts of one worker: steps of 32 MiB and 0.3 s, and a state of 96 MiB. Each run took 120 or 121 steps.

| store | saving | put, MiB | the runtime's memory at most, MiB | worst commit lag, s |
| --- | --- | --- | --- | --- |
| unlimited | `--save log` | 4,611 | 862 | 1.0 |
| unlimited | `--save snapshots` | 4,704 | 951 | 1.7 |
| unlimited | `--save-every 10` | 288 | 837 | 10.9 |
| 33 MB/s | `--save snapshots` | 960 | 2,094 | 7.6 |
| 33 MB/s | `--save-every 10` | 288 | 914 | 13.8 |

So memory falls only where the store is slow. A quick store commits results before they pile up in any mode.
`no-log.toml` with six hosts of two workers had a goodput of 0.946 under its faults, with no reload, and admitted joiners in 1.02 s at worst.

The step's time against Gloo was not measured with the flag then. The real size [was run later](real-size.md#the-runs-of-030).
