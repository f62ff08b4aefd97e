# A run after a killed fork began a new job

Status: fixed.

**How it showed.** An independent review killed `instep fork --step 40 --skip-samples ...` before its first slice was saved, and then ran the job. That trained from step 0, on the skipped samples too, and exited with 0.
After a later kill the run waited, and advised `instep init`.

**Cause.** Only a saved slice showed that the place was in use, and nothing said that it was a fork's.

**Fix.** A fork marks its directory or store before it reads a slice, and removes the mark after its commit record. No job is created in a marked store, and no host runs in a marked directory. The message says to run the fork again.
A fork that is killed while it still looks at its source has written nothing, and can't be told from one that never ran. So a script must still heed its exit status.

The same review found that `--dir s3://bucket/x` made a local folder named `s3:`, and that a killed export left its draft for good. A URL is now refused, and the next export to that file removes the draft.

**Tests.** `test_no_new_job_begins_where_a_fork_was_killed_before_its_first_slice` and `test_a_url_is_not_taken_for_a_folder` in `tests/test_fork.py`, and one in `tests/test_export_streaming.py`.
