# Other rows passed for the job's

Status: fixed.

- **Found by** an independent test of the data.
- **How it showed.** A job resumed on a copy of its data that had been shuffled anew, and trained a quarter of the rows twice. The data were Parquet files of numbers, or a `Dataset` of long rows.
- **Cause.** Parquet files were compared only by the sizes of their row groups. A column of long rows was left out of the samples.
- **Fix.** Such a set has a further digest of up to 32 rows. [The plan](../data-plan.md) saves it beside the identity, which must stay that of 0.3.0.
- **Test.** Scenario 7302 in tests/attacks.
- **Cost.** Opening Parquet files reads the first row of up to 32 row groups. A job of 0.3.0 takes the digest from its first resume.
