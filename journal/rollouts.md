# Rolling out a version of the program

Status: current.

**The problem.** Replacing a program took a stop, or a script that evicted old hosts by hand. Such a script can't see whether a new host has trained, or who has the last copy of the state.

## When an old host leaves
| option | verdict |
| --- | --- |
| As soon as a new host has connected | A new version that fails takes the old fleet with it. |
| While the job has more members than when the command was given | After preemptions it never has, and hosts that were started before the command would not count. |
| One old worker for each new one, once [the version has passed its trial](votes.md) (chosen) | The ledger counts those that have left, so a takeover or a repeated command sends no more away. A successor that fails later stops the rollout until it is replaced. |

A successor is a member, so it has the state, and its hashes have been compared. That makes the rule safe under `--save-every`, where the members' memory is the only copy of the newest steps.
A host leaves by the entry that evicts it, at a step boundary, so the rules for last copies apply unchanged. The trials are in the ledger, so they outlast a leader, and [members on trial have no vote](votes.md).

## Hosts of another version that come later
Refusing them from the start would starve a job whose new version is broken, since preempted hosts return with the old one. So they are admitted until every member has the version, and the successors reach `--min-workers`.
Keeping them as spares after that would hold their machines for ever, so they leave, and `status` lists them as refused.

## A full job
At `--max-workers` a new worker would stay a spare, and never pass its trial. So up to an eighth of the members become spares for it, and are admitted again if it fails.
The next are swapped only when those have passed, so the members that are on trial stay few.

**Not done.** The version is only a name. Nothing checks that two hosts with one name run one program, beyond the hashes and signatures that every worker gets.
