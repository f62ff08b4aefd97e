# The manual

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

## A second reading: D7 yields to D16
The check now excuses a sole survivor's replay, and that of a drifted survivor's replacement. A reader who did not write that change compared it with
[the bug's entry](bugs/healthy-lone-survivor-reloads.md). Each excuse needs a step of several members on which nothing is built, all of whose other members and prompt spares are lost, and is given once
for a worker. A member counts as lost if a fault names its host, or if it has not applied the step a second after the survivor. That second is the only place where it could excuse more than it should. The change was accepted.
