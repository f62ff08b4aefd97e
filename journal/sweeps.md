# Long sweeps

## The everyday sweep
`instep-sim --everyday` leaves out second ledgers, stray runs, rollbacks of the store and changes of the store. The aim is 300,000 fresh
seeds with no failure. On 5aff71a about one seed in 22,000 failed. The first seed of each row below was followed to its cause. Some
of the others are listed there only because they have the same message and pass with the fix. Seeds are reshuffled by almost any change, so a seed shows its failure only on the commit of its sweep.

### The sweeps
"Before X" is a build of the changes that then landed as X, on the main branch of some minutes earlier.

| commit | seeds | failures |
| --- | --- | --- |
| 5aff71a | 200,000 from 71,000,000 | 7 |
| 5aff71a | 75,000 each from 73,000,000, 73,100,000, 73,300,000 and 73,400,000 | 16 |
| before 87e5f57 | 100,000 each from 73,500,000, 73,600,000, 73,800,000 and 73,900,000 | 18 |
| before 89cf597, without its last two changes to the simulator | 90,000 each from 74,000,000, 74,100,000, 74,300,000 and 74,400,000 | 3 |
| 89cf597 | 90,000 each from 75,000,000, 75,200,000, 75,600,000 and 75,800,000 | 6 |
| 5ca7879, with the changes marked * | 90,000 each from 75,090,000, 75,290,000, 75,690,000 and 75,890,000 | 3 |
| the same | 60,000 each from 76,000,000 and 76,800,000, and 30,000 each from 76,200,000 and 76,600,000 | 3 |

### What was wrong with the system
Each has a script in `crates/sim/tests/scripts` that fails without its fix, unless the row says otherwise.

| seeds | cause | fix |
| --- | --- | --- |
| 71027365 | A learner tried a log with a gap and a lost snapshot in turn, and downloaded the same steps each time. That counted as progress, so `status` never said for long that data was lost. | The steps that have arrived are kept. |
| 71004975, 73322995, and with the next row 73402424, 73041894, 73333888 | A host got an unsaved step just after it had told a starting leader what it held. A learner applied it, and the leader gave it up. | The step is held back until the host hears from a leader. The script has a host that promised; one that didn't has only its seed. |
| 71181154 | A starting leader waited only for the newest record's witnesses. A learner's host whose disk was full was none. | It also waits for listeners, for hosts that have just been removed, and for the witnesses of the ledger's record. |
| 75621352 * | A leader that woke from a pause gave steps up before a learner that no record named had dialled again. | Unless its process has just started, it waits a second. |
| 71183546, 73023677 | A host of a finished job stayed 10 s for learners that needed what nobody had. | It leaves. |
| 71008219, 73422367 | The same, for a record that waited for lost witnesses. | Fixed by d2d9eaf. |
| 71147221 | A worker that had been late once was barred as a straggler for any one slow step in the next 30 s. | Only its first step after a return counts by itself ([patience.md](patience.md)). |
| 73415138 | Members that call `commit` begin each step later than members that call `advance`, and were removed as stragglers. | Nobody is judged after a step with both. So such a job now also keeps its real stragglers. |
| 73056894, 73345845, 73652571, 73684787, 73949833, 73844673, 73850261, 73883166 | A spare had reported that it could not reach a paused host. When that host returned, the old report made the spare count as cut off, and **a step was committed without its copy**. | A report counts only once the other host has been heard for a second. |
| 73433295 | A learner with notice waited for a commit without telling its host. It was admitted, and asked for a snapshot of a step that it would never apply. | It tells its host. |
| 73625496 | A stop was undone, since the leader stepped down before the ledger had acknowledged it. | The stop is remembered from the moment of the command. |
| 73912698 | `instep recover` tried each unreadable object for 5 s, in several rounds. | After one read has failed for good, no other is repeated. |
| 73893316 * | A commit waited for a repair, the repair left a drift to the next step, and the members waited in `flush` for the commit. | A repair that commits wait for judges the members' hashes itself. |
| 75228429 * | A member had drifted outside the blocks that it hashed, so it spoiled every repair and was never found. | A snapshot that is refuted although the loop was held makes all members hash everything. |
| 75062788 | A learner with a large state skipped its hash in the job's last step, and reached the end of its loop with a wrong state. | It always hashes there. This has a unit test and no script. |
| 75070011 | On one machine, the only worker with the state waited a minute for others that could get none. Each `instep recover` began the minute again. | It is admitted after 3 s. |
| 75944689, 75379351 | `status` said that the log could not be replayed while another worker was downloading it. | It says so only when no learner is downloading. This has only its seeds: the script that was tried passed without the fix. |

### What was wrong with the simulator
| seeds | cause | correction |
| --- | --- | --- |
| 71181189, 73327395 | The operator watches a wait for 4 s before acting, and the 20 s ran out meanwhile. | A job that named a necessary wait in time passes for as long as it keeps naming it. |
| 73163352, 73358440, 73834763, 73897474, 74442968 | A cut, a pause or a hung disk of any length lost a copy's request, which then failed after 3 s. | The request is delayed, as on a connection. |
| 73818203, 73600300 | A learner reported old steps after their members had died. So the job was called steady, or its last member was made to drift. | Both need all members to be running. |
| 73969254, 74179235 * | The oracle was sure of who must be blamed, where the rule of seniority applied. | It makes the same exception as elsewhere. |
| 74370101 * | A drift and a wrong replay flipped the same bit, which left a sound state. | They flip different bits. |
| 75241166 | An empty set of witnesses counted as a quorum of a job that no disk held. | A disk must hold it. |
| 73053509, 73509529, 73531798, 73813582, 73813518, 73022456 | Errors of the oracle that the full sweep had found too. These seeds pass on 89cf597, and were not studied one by one. | |

### Not fixed
| seed | commit | what happens |
| --- | --- | --- |
| 73373711 | 89cf597 | A loss that gave nothing up is accepted, and only one host's disk keeps its fence when the ledger is rolled back. When that host returns, the job reports two histories and waits for its operator, although no step differs. |
| 75836816 | 89cf597 | Two jobs are created in turn while the ledger is rolled back. The ledger has the first and rightly asks for `instep recover`, but the oracle follows the second. |
| 75174696 | 5ca7879, with the changes marked * | The other members leave just after a drift is injected, and a lone member's drift is a documented limit. The fault should not strike then. |
| 76004073 | 5ca7879, with the changes marked * | A snapshot finds a tie between two members, and both rightly load the state again. The oracle knows only of ties that a step finds. |
| 76856302 | 5ca7879, with the changes marked * | A step in the middle of a long log is lost with every member. `status` names a silent member, and not the loss. |
| 76841290 | 5ca7879, with the changes marked * | Commits wait for the repair snapshot of a 3 GB state, which has not ended after 17 s. |

Seed 73969254 also shows a weakness of the rule of seniority. One worker that had been away longest outranked four, since the two
of them that had stayed were on one host, although the other two had taken steps with those.
