# A deletion that was under way removed a record of the job whose share had just been mounted

Status: fixed. It is fixed for a directory. In a bucket it stays [the limit L12](l5-l9-l10-l12-l15-no-evidence-is-left.md), since a request can't check a record and delete it.

**How it showed.** `test_nothing_is_deleted_from_another_jobs_store_that_is_mounted_in_the_place_of_ours` failed once in `make test`. The files' times showed that the leader had begun to delete its own
record 2, and that the other job's store took the place of its own 15 ms later. That job's record 2 was gone, and the leader's was still there.

**Cause.** The leader reads each record before it asks for its deletion, but the deletion looked the path up anew, after a sync.

**Fix.** A directory reads the record again and deletes it through one open folder, which a later mount doesn't change. It keeps a sound record of any job other than the one whose records this process puts there.

**Test.** `a_deletion_spares_the_record_of_another_job_whose_share_was_mounted_meanwhile` in `crates/storage/tests/storage/store.rs`, which fails without the fix. The test that first failed is unchanged.

**Cost.** One more small read for each record that is deleted from a directory, off the step's path. A record that can't be read is not deleted.

**Review.** An independent review swapped the share in 23 runs on real processes, at different moments around a deletion, and the other job lost no file. Only one of those runs is known to have had the swap
inside the deletion. The job's own records were still deleted after a restart of the leader, `instep store`, `instep recover`, a second job on the same URL, and beside a damaged or an unreadable record.
A full store was not tried. It found one gap: the second read spared only a *sound* record of another job. A variant of the test above showed that a damaged one was still deleted. The deletion now keeps
every record that is not sound and this job's, and the test has that case too. By the code, a starting leader whose fence is refused for lack of room
can also delete a filler of the other job's reserve, which holds no data.

**A second review** read the deletion again, and made one record impossible to delete. [That kept all later ones](one-file-stops-all-deletions.md), which is fixed.
