# Runs of the check of the promises, after 759261fb

An independent review, which wrote none of the runtime, made these runs. The seed was fixed beforehand. The machine had 32 cores and other work, at a load of 20 to 330. [verification.md](verification.md) has the earlier runs.

## The check and the scenarios
Each ran once, and the two ran side by side. The build was `df2c62bb` merged with `b9dc08b3`, the rules for overload. It lacks what was merged later, such as the piece map.

| command | result |
| --- | --- |
| `make promises ARGS='--seed 20270208'` | **Failed: D7 is broken,** and 76 promises held. The 78 jobs had 30,130 steps, 571 epochs, 242,449 receipts, 508 faults and 468 exports. |
| `make attacks` | All 155 scenarios passed. |

The break is one needless replay in the campaign `small`, by [a survivor that was admitted again](../bugs/readmitted-survivor-gets-no-second-opinion.md).
D7 yielded to D16 four times, once in each of `sole_survivor`, `replaying_survivor_is_lost`, `survivor_and_store_are_lost` and `drifted_survivor_gets_a_notice`.

Before that, three of those four jobs ran on `f3f8be7b` with the seed 1 to try the new judge, and broke nothing. The self-test passed 57 of its 58 lines.
The other was a mistake in a new forgery. Once corrected, it was caught on the same record.

## The reproductions of the known losses
On `e2cbcc44`, all 24 cases and controls of the six known losses passed, and seven of seven jobs that `759261fb` had saved went on.

## Tries at breaking the fixes
These ran on real processes, on builds between `2d84832f` and the one above. A disk was deleted as soon as its host had exited with 0 and without `keep this disk`. No try lost a step that a disk or a worker still had, and none gave a wrong state.

| fix | variations | result |
| --- | --- | --- |
| Damage outlasts the leader | After the damage is found, the ledger is lost, or everything is killed. | Both held. |
| The store is verified | `instep stop`; hosts that exit in turn; an emptied bucket; lost or damaged records; 403; a leader that restarts; notices during and after the loop; one machine without `--dir`. | **One fault:** without `--dir`, the host said `keep this disk` and deleted that directory. `5c10ba7d` is its fix. With all records damaged, the hosts exit with 1, and the next run waits for `instep recover`. The other eight held. |
| `instep init` needs a store | A leader on `0.0.0.0` or `[::]` that is reached by loopback; `INSTEP_NO_STORE` empty, `0` or `false`. | All were refused. |
| Last copies | Evictions; a successor that gets a notice or dies; no leader; no successor; notices in turn; one copy; a signal to the whole group; four ways to end a job. | All 15 held. If the hosts of a job that has ended exit in turn and only the last disk is kept, the export works, but a further run needs `instep recover`, which costs no step. |
| A spare's snapshot | A blackout and a second restart; a notice. | Both held. |
| A survivor with a full disk | The store loses its objects too; the survivor gets a notice during its replay. | Both held, in a second run. |
| Format 5 | A lost ledger; two lost disks; a move to S3 first; hosts or the coordinator upgraded first; the old release started again, with and without a store; an old emergency snapshot. | All eight held. |
| Overload and links, with 10 or 12 hosts | Five cut pairs; halves that lose large packets; a zone cut one way; no links at all; a pause after all hosts have stuttered; a leader that stutters and then hangs. | None hung. The longest stalls were 0.9, 19.3, 11.1, 11.0, 5.3 and 1.4 s, in that order. The halves took 8 epochs in a minute, and 20 in their first run. |

Some first runs failed by the review's own mistakes. One deleted the store's folder `data`, for which the job rightly waits. In one, a rebuild replaced the program, so the successors could not talk to the leader and the job was lost.
The six for overload stopped halfway at an error in their script.

## A repeat on 6b0553f0
An author of the runtime ran the unchanged check once more, with the new seed 20270209. All 77 promises held. The 78 jobs had 34,009 steps, 617 epochs, 290,306 receipts, 538 faults and 520 exports.
The break of D7 above is not fixed, and this seed did not meet it.
