# A job was created in a store that had lost another job's commit records and not its data

Status: fixed.

**How it showed.** A store lost its folder of commit records, as by a partial deletion, while the job's ledger and hosts were elsewhere. `instep init`, or `instep run` on a new machine, then created
a second job there without a word, and trained from step 1 beside the first job's snapshot and log. This was listed as part of [L12](l5-l9-l10-l12-l15-no-evidence-is-left.md), until an independent review
noticed that the script of L12 left those objects in the store. Their names say whose they are.

**Cause.** A leader listed only the commit records before it created a job.

**Fix.** Preparing a store that has no record now lists its data objects too (`Recovery::check_store_has_no_data`). If there is one, `instep init` fails, and a run on one machine waits until it is started again with an empty store. Both name the job and its newest step.
Such a run first looked again every 4 s, but its status then kept changing, which everyday seed 1001562 found.

**Test.** `no_job_is_created_in_the_emptied_store_of_another` in `crates/sim/tests/scripts/limits.rs`, `init_is_refused_until_the_store_holds_no_data_of_a_job` and
`a_run_on_one_machine_waits_until_the_store_holds_no_data_of_a_job` in `lost_records.rs`, and `test_init_is_refused_if_the_store_has_lost_a_jobs_records_and_not_its_data` in `tests/test_init.py`.

**Review.** An independent review found nothing that the fix has broken. With a directory and with a bucket, it killed a first try during its first snapshot and ran it again, with and without its `--dir`. It also began in a store
with 3,000 unrelated files in `data`, in one with only `reserve` left, and in one that had been deleted. Scenario 513 passed, and so did `instep init` with 2 s for each request.
`instep store` still moves a job into a store that has only another job's data, as it did before. The job never reads or deletes that data.

**Cost.** Two more listings when a job is created, and one when a leader starts from the store alone. Whoever uses a store again must empty all of it, also of what an interrupted `instep store` has copied there.
