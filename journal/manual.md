# The manual

Status: current.

At 759261fb the manual had 267 KB and about 200 commit hashes, and known issues filled 73% of the README. Each fix had added its sentence, so a page told a rule's history and not the rule.

| what it held | where that is now |
| --- | --- |
| every past run and measurement | [runs](runs), unchanged |
| the costs of each fix since 17b4704, whose jobs no release opens | [runs/costs-of-the-fixes.md](runs/costs-of-the-fixes.md) |
| the format of workload files and reports; the fuzzers' targets | `workloads/README.md`; `fuzz/README.md` |
| the twin history of each harmless wait | [indistinguishable-histories.md](indistinguishable-histories.md) |
| timings that a user can't act on | the constants in `crates/protocol`, each with its reason |
| the 56 known issues | fixed, or among the limits in docs/promises.md, the contract in docs/api.md, or the bugs in docs/limitations.md |

The first rewrite of the promises lost six finer points, such as that epoch numbers never repeat, and made four statements stronger than the code. An independent review
compared the two versions and found them, and they were restored. `tests/test_manual.py` runs the commands, and checks every flag and link.

## The second cut
README.md and docs/ had grown back to 121 KB, and the aim was about 90. Shortening sentences would have made them cryptic, and dropping whole pages would have lost procedures. So what went is what stood twice, and what a user can't act on.
With the figures and bugs that were added since, that leaves about 96 KB.

| what went | where it is |
| --- | --- |
| the samples of api.md and pytorch.md, which repeated the README's | README.md |
| tables of flags and of metrics, and the corner cases of each call | `--help`, `/metrics`, and the docstrings |
| explanations of messages that explain themselves | the messages |
| the cases of the state's check, which hosts count as copies, and the detector's timings | [rules-in-detail.md](rules-in-detail.md), mostly word for word |
| the eleven histories in which a job goes on wrongly; the condition that they share stays | [indistinguishable-histories.md](indistinguishable-histories.md), word for word |
| drills on many machines | `workloads/README.md` |

[runs/tested-manual.md](runs/tested-manual.md) records a new user's way through the manual.

## The third cut, and the commands that no test ran
At b5858eb8, README.md and docs/ had 97.9 KB. What went was again what stood twice: arguments and flags whose docstring or `--help` says the same, the overlap of the tables for DDP and Horovod, and past runs in the limitations.
What a store needs stood on three pages, and is now on two. That saved about 4 KB, and fixed bugs took their entries along. We stopped short of 90 KB, since what is left is facts, and shorter sentences would be riddles.

| command | its test |
| --- | --- |
| `kubectl` | A real API server and its controllers, in a network of their own. They must create all ten pods. No node runs one. |
| `sbatch` | The recipe was run already. The manual's own line is now given to that Slurm with `--test-only`, for two nodes without GPUs. |
| the scripts behind the figures | `make test-benchmarks` runs five at small sizes, in about 80 s. It is not part of CI, and leaves out the other runtimes and the wrapper `figures.sh`. |
| the simulator's sweep, the campaigns and the soak | They are for contributors, so ARCHITECTURE.md names them instead. |

The long `make` targets are only checked to exist. Another test fails if a known bug has no expected failure, and so also if a fixed one is still listed. It caught two of those within the hour.

## A second reading: D7 yields to D16
The check now excuses a sole survivor's replay, and that of a drifted survivor's replacement. A reader who did not write that change compared it with
[the bug's entry](bugs/healthy-lone-survivor-reloads.md). Each excuse needs a step of several members on which nothing is built, all of whose other members and prompt spares are lost, and is given once
for a worker. A member counts as lost if a fault names its host, or if it has not applied the step a second after the survivor. That second is the only place where it could excuse more than it should. The change was accepted.
