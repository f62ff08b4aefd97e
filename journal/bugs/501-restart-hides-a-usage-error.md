# 501: A restart hid the error for a loop that changed the state

Status: fixed.

**How it showed.** A loop lowered the learning rate after `advance`, and got its `UsageError`. The worker was restarted, trained
on without the change, and the run exited with 0. After a first fix, a spare, a late joiner or a second run did the same.
An independent review of `17b4704` found it.

**Cause.** The launcher saw only an exit status, and the job did not remember the error. A worker that loads the state has not run the part of the loop that made the change.

**Fix.** Every such error is made by `changed_state` in `python/instep/_errors.py`, or calls `instep_worker::status::note_changed_state`. That sets a flag in a page
that the worker shares with its agent, and the next step that is offered clears it. A worker that fails with the flag set is not restarted, its host leaves, and
`instep run` exits with 3, which the systemd unit in docs/fleet.md does not restart.

If the worker had taken the newest step, or the leader's comparison of hashes found the change, that goes into the ledger and into a commit record. The next step is then
agreed only with a member that took the last step itself and has kept its state, or whose host was started with `--mended STEP`. While such a worker is alive outside the
membership, as in `aside`, the others wait for it, and for 35 s if its host is silent. If there is none, every worker gets the error, whenever it comes (`coordinator/changed_state.rs`).

A fingerprint of the program was considered in place of the flag. Command lines differ between hosts and runs, and a mend may be in any imported file, so it would err both ways.

**Test.** `tests/test_changed_state_reruns.py`, `tests/test_changed_state_spares.py`, and those on changes to the state in `tests/test_launcher.py` and
`tests/test_launcher_endings.py`. Scenario 501 passes.

**Cost.** After this error a job goes on only with `--mended`. That also holds if the only member had its memory damaged between two steps, or if one member made the change
and all others were lost before the next step, since neither can be told from a change by the program. No committed step is lost. The ledger has a new entry, and the commit
record and the roster have new fields.

**What it can't see.** If every worker that has made a change dies before it ends its next step, no error is ever raised, and their successors go on without the change.
Nothing is left that differs from a run of a program which never made it.

**Review.** Independent reviews found that the error was hidden unless the newer of two workers of one launch had it, and that a spare went on if the member was slow to exit.
Both have tests. A review of the saved error sent 14 faulty hosts, one after another, into a job of four sound ones, each followed by a kill or a takeover, with `advance` and `commit`, with a store and
without. No sound host stopped. But while the only sound worker's host was paused, a spare got the error and left for good. It now waits, which has a test. So a host that vanishes just then delays the error by 35 s.
A further review read that wait, and found it bounded also while hosts keep coming and going. It ran no script of its own.
