# A drill missed removals, and took Ctrl-C for a broken promise

Status: fixed.

**How it showed.** `healthy_removed` was 0 in a run that had removed 85 healthy hosts. Ctrl-C during the final resume gave "the job did not resume from its store alone".

**Cause.** The figure compared the members of successive commits, so it missed a worker that was removed and admitted again in between. The checker was not told of the interruption.

**Fix.** The status lists the last minute's removals, and the report adds them to what the histories show. An interrupted resume is listed as unchecked.

**Test.** `removals_count_once_each_whether_or_not_their_epochs_commit_a_step` in `crates/report`, and `test_a_final_resume_that_is_interrupted_breaks_no_promise` in `tests/test_drill.py`.
