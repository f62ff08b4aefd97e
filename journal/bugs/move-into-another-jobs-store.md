# `instep store` moved a job into a store that another job was using

Status: open. It is fixed in three forms. A race between two moves is open if one of the jobs had no store.

**How it showed.** An independent tester of the operator's tools found the first form, and suspected the others.

| the target | what happened | cause | fix |
| --- | --- | --- | --- |
| has another job's snapshot and log, and has lost its records | The move succeeded, and locked that job out. | Only records were looked at. | Any object of another job refuses the move, also with `--accept-data-loss`. The job's own objects are from an interrupted move, and are allowed. |
| is the target of another job's move at the same moment | Both closed their old stores, and one then waited for an operator, in 4 runs of 4. | The target was tested only before the copy. | It is tested again after the copy. Each job writes before it looks, so one at least sees the other. |
| belongs to another run of the same job, such as the original of a copied store | The move succeeded if the moving run had a higher generation, and took that store over. | Any record of a lower generation passed for a store that the job had left. | `is_left` in `store_change.rs` needs a closing record, or else a loss accepted since and every step of that record. |

**Tests.** The four scripts `a_store_...` in `crates/sim/tests/scripts/store_targets.rs` fail without the fixes.
The third form was shown in the simulator only. On real processes, the first form is now refused, and in 4 races of 4 both moves were refused and both jobs went on.

**Cost.** Steps wait for a second test of the new store, which lists its objects. Two racing moves may both be refused, and that store must then be emptied.
A store that was given up with steps that the job lacks, or that has lost its closing record, must be emptied before the job returns to it.

**Open.** A job without a store writes nothing to the target before its fence, so two moves can both pass the test. One job then waits for "the right store or ledger".
`instep store --accept-data-loss` with its old URL or `--none` took it back without a loss in 8 runs of 8. A fix needs a claim in the store under a fixed name,
which is a change of the format, and there was no time for it. The expected failure is `a_job_without_a_store_goes_on_when_another_job_wins_the_race_for_its_first`.

**The third form after a loss.** Another run's store still passed if that run had taken no step since the two parted, and the moving run had accepted a loss since. Its contents look exactly like
those of a store that was given up, so the commit record now has the names of those stores. Any other needs `--accept-data-loss`, and so does one that 0.2.0 gave up.
`another_runs_store_is_refused_although_the_job_has_given_a_store_up_since` fails without that.

**Limits.** `is_left` is not applied by `--accept-data-loss` when the job's own store is lost, since a copy of the job's store that was made by hand must be accepted there.

**Review.** An independent tester tried this on `31042c7f`, on real processes. The first form was refused. In a fleet and on one machine, 14 sound moves each were accepted, among two directories, a bucket and no store, also back to stores that the job had closed or given up.
Three random sequences of moves and faults lost no step. The race and the third form were only read.
