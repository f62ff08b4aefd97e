# Who has a vote

Status: current.

**The problem.** Members decide about each other in eleven places, and only the comparison of hashes knew that a new version may be wrong. So one worker on trial could end every host, and three could win a mismatch or take the job over ([the bugs](bugs/6101-6102-7002-a-version-on-trial-has-a-vote.md)).

**The rule.** A worker of an unproved version has no vote, and every verdict counts through `Electorate` (crates/protocol/src/electorate.rs), as etcd's tracker skips learners. A *veteran* is now a voter of the last step. So two voters among any number of others are treated as a job of two, and a lone voter goes through the existing rules for a sole survivor.

## Whose standing it is
| option | verdict |
| --- | --- |
| Each joiner is on trial while several versions run | That was the old rule. A pause cost an old member its vote. |
| A version stays proved for ever | A stale host of last month's version would vote from its second step. |
| A version is proved while it takes part in every step (chosen) | It needs no timer. An old member that pauses keeps its vote, since no step is agreed without a voter. |
| The version's workers add their steps up | One that crashes in its sixth step would pass after a restart. So one worker must take all ten. |

The ledger has a 64-bit hash of each host's version, since a name of 40 characters would have grown the entry that admits a thousand hosts by two thirds.
A job without a proved version, such as a new one or one that 0.3.0 saved, proves the versions of its next step. The required version is excepted, since it would send the old hosts away after one step.

## While no voter is left
| option | verdict |
| --- | --- |
| The others vote at once | A pause of the old hosts hands the job to a version that drifts. |
| The others never vote | A job whose old hosts are preempted would wait for ever, and so would one that is resumed with a new version. |
| Wait 35 s in every case | It was built. The simulator's job must resume within 20 s of a silent loss, and 4 of 1,500 steered runs did not. |
| Wait 35 s for a host that is heard, and 15 s for one that is silent or gone (chosen) | An entry then ends the old version's standing. The 15 s count from when the host was last heard, and a new leader that has never heard one waits for 5 s. Added to a long takeover, the full wait failed 9 of 30,000 runs. |

After that entry, a version that has drifted in the meantime takes the job over. Nobody is left who could tell.

## What the simulator found
`--always bad-version` starts a required version on half of the machines, which goes wrong in one of ten ways in any step of its trial. It found these mistakes in the first forms.

- The hash after `apply` was shared out by rank, so a block could have only hashers on trial. They now hash everything, and the voters cover the state.
- A version with NaN passed by steps in which it had no weight. Those don't count.
- A worker that drifted in its tenth step replayed it rightly, stayed a member, and passed. A dispute now begins every trial again.
- When the old version lost its standing, the new one's reports of the last result began to count, against an old member's. The members are now newcomers after that entry.
- A spare with a lower `until` finished a job that had no members for a moment.
- Under `--save-every`, a lone voter that was contradicted gave up its unsaved steps, each time that the new version drifted. It can't replay there, so it now wins at once. Its own drift then goes unseen, as it does when it is alone.

## What is not done
- A version's standing [outlives a stop](bugs/7710-one-stale-host-outvotes-a-restart.md).
- A new version can't mend an old one that [hangs](bugs/7702-hung-old-member-outlasts-a-new-version.md) or [sends NaN](bugs/7704-old-versions-nan-ends-the-mended-one.md), and [a spare has no say](bugs/7708-nan-on-trial-ends-a-job-of-one-member.md).
- The simulator reads who has a vote from its first ledger. While a leader writes to a second one, a bad version behaves well, and so passes its trial. That fails 6 of the first 1,500 seeds of `--always bad-version`, such as 1307, and none with `--everyday`.
- Hosts without `--program-version` are one version, and gain nothing.
- Between two proved versions, the majority of the workers decides a mismatch or a drift.
- A worker on trial can second a voter's hash, and so break a tie between two voters. A wrong version can't hit on a flipped bit.
