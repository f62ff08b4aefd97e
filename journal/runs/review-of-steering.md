# A review of stops, kept steps, rollouts, drills and the log of the loss

Status: record.

An independent review used these as the manual describes them, on real processes of one busy machine, and read their code. The programs were loops of `instep.join`, whose exports can be worked out exactly.

## What it found
| finding | outcome |
| --- | --- |
| [A program that a stop had taken past its loop trained in its next one](../bugs/later-loop-after-a-resume.md), which is a wrong answer. | Fixed. |
| [A new version that drifts outvotes the old members](../bugs/new-version-outvotes-the-old.md), if it has more workers. | Open. The manual says so. |
| Without a store, a host whose worker hangs was still there 50 s after all hosts had a notice. A job without members spares such a worker, which may have the only state. | The manual says so. |
| The log of the loss lacked its first 14 and 17 steps in two runs with blackouts. A leader waits 2 s for missing reports, and the hosts' copies die with them. | The manual says so. |
| `instep keep` waited until its timeout for an ended job whose hosts were needed. | 56dd48d9 had fixed it meanwhile. |
| `instep keep` printed the last step of a stopped job whose snapshot had been deleted from the store 3 s before. It believes the commit record. | Not changed. `instep recover` found the loss. |
| A drill of a program that uses `job.aside()` counted 2 healthy workers as removed, and passed. | Not traced. |

## What held
- **Commands under faults.** Six runs of 40 s had four hosts, two coordinators and etcd, with a store, with `--save-every` or with neither. Each `keep`, `stop`, `resume` and `require` met a drawn fault: a killed or paused leader, a lost or noticed host, all hosts lost, or a blackout. Every command succeeded, no receipt was lost, and every printed step was kept. With a store its export was exact. No line of the log was wrong or repeated.
- **A resume right behind a stop** left a final snapshot in 12 of 12 tries. A stop outlasted a move to another store with a new ledger, and `instep recover`, after which the log had each step once.
- **Jobs of 594fb2cb,** stopped or killed, with and without a store, went on and kept exact steps. The two builds refused each other by name.
- **A new version with other tensors, or a drift in its replay,** was refused although it had more workers.
- **A hung member with a notice** was out within 22 s under `--save-every`, which lost no step, and a waiting `keep` ended rightly.
- **32 scalars with names of 128 bytes,** over 4,500 steps, made a restart of the coordinator take 1.2 to 1.6 s, and cost no member.
- **Drills** of programs with several loops, child processes, another working directory or hostile error text ended rightly, and left no process running.

## What it did not try
The rule for broken links was only read. No trainer or sharded model was steered, no line was thin, and a group ran only in the test of the fix.
