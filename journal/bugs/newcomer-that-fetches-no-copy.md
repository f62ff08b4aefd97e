# The job hung on the step that admitted a host which can fetch no copy

Status: fixed.

**How it showed.** An independent review found it on `b5858eb8`, in a variation of scenario 714. A job without a store has a spare that loses large packets, and its workers call `commit`.
A member is removed, and the spare takes its place with the next agreed step. That step was not committed for the 60 s that the run lasted. Nothing was lost.

**Cause.** A host that completes no copy for 10 s is no longer waited for, unless it is a member, whose links every step tests. But no step begins before the last is committed, and that waited for the new member's copy.

**Fix.** A host of newcomers is judged by its copies until the veterans' steps are committed. If its worker then can't fetch the step, it is replaced like any stranded newcomer.

**A wrong first fix** judged it so until it had taken a step. An excused host that replaced all members then had no disk that counted, and the job hung. `the_last_host_stays_while_its_replacement_downloads_the_state_and_no_longer` showed that.

**Not chosen.** Admitting no worker of an excused host would miss a fault that begins just before the admission.

**Test.** `the_step_that_admits_a_host_which_can_fetch_no_copy_is_committed`.

**Cost.** None.
