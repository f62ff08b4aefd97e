# A `break` between local steps counted as a shuffle

Status: fixed.

- **Found by** an independent test of [the plan of the data](../data-plan.md), before its release.
- **How it showed.** A DiLoCo loop on a mix was refused when it broke inside one of the job's steps. On one set, later batch sizes were ignored.
- **Cause.** Both ends of a worker's samples had to be read in one attempt, and the kept local steps had been read in an earlier one.
- **Fix.** What a step's attempts have read counts for the whole step.
- **Test.** Scenario 7503 in tests/attacks, and tests/test_data_plan.py.
- **Cost.** None.
