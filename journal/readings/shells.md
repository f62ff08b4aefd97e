# Second readings: the launcher, the commands and the end of a job

A test that was replaced or edited beside a fix was read by someone who had written neither. The questions were whether the old
test was really wrong, and whether the new one is as strict.

| commit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| Replace test: stop reports the ledger's entry at once, and exits after the final snapshot | Yes. It demanded that `stop` exit while a member still hung in its step, which is bug 347. | Yes. It makes the same check of the ledger, still demands exit code 0, and adds a snapshot of the last step. |
| Replace test: the oracle lets a loop stop after the members have left theirs | Yes. It forbade the ending that 705 needs. | It was weaker than it had to be, and is tightened. A worker that left with a notice, or without being a member, excused any later stop. Now one that had a notice does not. Membership is still not checked. |
| Replace test: a vacant office is one without a leader, and not one with our address | Yes. Its set-up relied on bug 208. | Yes. Only the set-up has changed. The deadline and the three claims are the same. |
| Replace test: count reloads before the job is stopped and its hosts start again | Yes. A host that is started again while the script settles must load a snapshot. | Yes, for the change of the store. It counts until three further steps are committed with all three members, also demands the new store, and still settles under the oracle. |
| Let the test of a batch that is too large join afterwards, as the launcher now demands | Yes, since 324: its program never joined, and it demanded exit code 0. | Yes. The check of the error is the same, and the extra `join` comes after it. |
| Replace test: a worker for which no sample is left takes no part in the step | Yes. It demanded a receipt without samples, which is bug 305. | Yes. It also demands that all four workers finish. |

The commits that fix these areas edit existing tests only to follow a changed signature, field or version number, to add tests,
to log one more event, and to have the simulator's workers close their job. None removes or loosens an assertion.
