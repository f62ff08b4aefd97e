# A stale host trained other data beside the job's, or ended the healthy hosts

Status: fixed.

- **Found by** an independent review of the data.
- **How it showed.** A host without the job's mix trained 358 steps, and 796 of 6,080 items came twice (6702). One that lacked a set with `begins_at` stayed for good (6706), and a held-out mix hid a dropped one (6707). At new weights the three new hosts were refused, and not the stale one (6701). The first host with a mix ended the others long before anything differed (6703), or could not join a job with a sampler (6806). A held-out mix stranded a job at its first restart (6804). Other data were accepted at the end of a pass.
- **Cause.** The job inferred its data from each member's reads. A member judged by its own first sample, which is the step's only at rank 0, and only a member with a change looked at the others' reports.
- **Fix.** [The program states its data](../data-plan.md), and every member compares the same change of the job's plan in every step. A set equals a mix's first stage of that set alone.
- **Test.** Scenarios 6701, 6702, 6703, 6706, 6707, 6804 and 6806 in tests/attacks, tests/test_data_plan.py and tests/test_data_histories.py.
- **Cost.** A loop that reads several sets must call `step.use`. A step that changes the plan is tied, and one with a stale member is repeated. A set that is read at positions of the program's own keeps its batch sizes.
