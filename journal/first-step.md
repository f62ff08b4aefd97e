# A worker that never finishes its first step

Status: current.

## The problem
An independent review restarted a job in which one worker of seven was alive but hung in its first step, as it would
with a stuck data loader. It was never removed. The six others reached their timeout and were restarted, which left it
as the only member, and then nobody was admitted again.

Three gaps added up. The rule for late members was off when every member was a newcomer, or when no typical step time was
known, because a first step may be slow for good reason. It also needed half of the members to be waiting, so a large
enough group of stuck joiners held up any job. And learners were admitted only at a commit. The tests missed it because
they stalled only workers that had already run twenty steps, and the simulator's slow workers finish within 3 s.

## What was chosen
`crates/protocol/src/coordinator/first_step.rs` has the rule as a table. The options were judged by reasoning.

| option | |
| --- | --- |
| a fixed limit for a first step | no: compilation takes from a second to many minutes, so any limit is wrong for most jobs |
| the typical step time from before the restart | no: it doesn't include compilation, and a new job has none |
| remove members that nobody waits for once learners are ready | no: it throws out a worker that is compiling, and then its replacement |
| **compare with how long other members took; if none has finished, admit learners to find out** | chosen |

- Compute time is added up for each worker over all attempts at the step. A timer for each attempt, as the rule for late
  members has, would never reach 30 s in a fleet that loses a host every 10 s.
- A minority that has finished is weaker evidence than a majority, since it may have had a warm cache. It waits 30 s at
  least, where a majority waits 5 s.
- Nobody is removed if the job would then be below `--min-workers` even with the learners that are ready. It would wait
  either way, and `instep status` goes on naming the worker.
- At `--max-workers` a member must make room before a spare can be tried. It may be healthy, so the first swap comes after
  60 s and each further one after twice as long. A first step of any length therefore gets through.

## What it costs
A learner that is admitted during a slow first step aborts one attempt, and the step then waits for that learner's own
compilation. That delays the first commit by at most one such step. A healthy worker that is removed finishes compiling
meanwhile, and comes back as any joiner does.
