# 408: Neither `status` nor the worker's error said that a host can't be reached

Status: fixed.

**How it showed.** With the hosts' port closed, a joiner's worker gave up with no reason, and a job below `--min-workers` said that
the missing worker was on its way. An independent review of `17b4704` found it.

**Cause.** Workers were told only what the whole job waits for, which is nothing while it goes on without them. The leader did not
remember whom it had removed for a link.

**Fix.** The leader knows whom each host can't reach, from removals and from failed downloads. `status` shows that beside the host and
in the wait for workers. While the job runs, the leader tells such a host, whose workers put it in their messages and errors.

**Test.** In `tests/test_links.py`, `test_a_job_that_needs_a_host_which_is_kept_out_says_so` and
`test_a_joiner_that_cannot_dial_the_members_says_so_when_it_gives_up`, which fail without the fix. Scenario 408 passes.

**Cost.** Each host in `instep status --json` has a new field, `cannot_reach`.

**Review.** An independent review read `status --json` while one host of two, three and four lost large packets. Each
time `cannot_reach` was set for the host that was out, and it was empty after the repair.
