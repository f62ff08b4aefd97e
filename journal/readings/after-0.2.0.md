# Second readings of the tests that were replaced after 0.2.0

A test may be replaced only if it was wrong, or expected what a fix must change, and only by one as strict.
An independent reader, who wrote none of these changes, compared each with the test before it. The tests were read, and not run against planted bugs.

| commit | test | verdict | why |
| --- | --- | --- | --- |
| 0aa3e55d | two ledgers on two sides of a partition | as strict | An expected failure runs for 70 s instead of 30 s, and so still shows its limit. The message speaks of two tests, and one is changed. |
| ebcb2419 | faults while a kept step is saved | as strict | The same faults strike while the next step waits. The step must now be kept where it could be missed. |
| ebcb2419 | `keeping_steps_on_a_slow_store_does_not_slow_the_job` | **looser** | It is deleted, and nothing takes its place. [The fix](../bugs/kept-step-is-missed.md) must break its limit of 3%, but no test bounds the new cost, which the manual gives as one snapshot's time. 0.2.0's promise that steps go on meanwhile is given up. |
| 6d763ed8 | 128 steps without a finite gradient | as strict | The fix changes the exit code and asks for `--mended`. The same steps are checked, and the hint too. |
| 9d7f910f | a stopped job's status; the wait for a witness | as strict | Each expected what its fix changes, and each gains an assertion. |
| 04107c8d | tokens in the drill and the promise check | as strict | Only the values change. The stranger's token is now one that reaches the leader. |
| 8487cfec | a drift while hosts are away | as strict | The same script now has to pass, and a longer absence is a new expected failure. |
| 8ca45c11 | `recover` reads the store while it waits | as strict | The limit of 4 s is 0.2.0's again. |
| 8ca45c11 | a copy whose source has vanished | as strict | 0.2.0's script stays under another name. The loss of power is back with a limit on the copy, and its limit on the snapshot is an expected failure. |
| e005def9 | an average of the weights is found | as strict | The lower step counts are restored. |
| bfd859d6 | a snapshot follows a migration's first step | **looser** | The coordinator now starts 5 s before the hosts, so a start of all at once, which is the usual one, is no longer checked. The fix only delays the admission, so the old start could stay, with the 10 s counted from the first new step. |
| bfd859d6 | a fence that is put again | as strict | The faults and checks are the same, and a restored ledger keeps the leader on the path in question. |
| 82d3ff95 | a first store that the hosts can't fill | as strict | The advice that was expected no longer exists, and the way back to no store is still checked. The expected failure now has to pass, with a third store that the hosts can use, as any fix needs. |
| 2a79a56a | all hosts get a notice | as strict | Each exit code must match that host's message, and one host at least must keep its disk. |
| 2a79a56a | how long a hold lasts | as strict | It is still an equality. It takes its case from `may_take_over`, so it would not notice a mistake in that function. |
| 9957369f | JSON logs | as strict | The fix changes the exit code, which is checked exactly, with its message. |

Both objections were acted on. The test of speed is back as an expected failure, and a script again starts all at once. There the snapshot is of the last old step, which spares the old log just as well.

A further reader judged those changes, and two more.

| commit | verdict | what followed |
| --- | --- | --- |
| 5e5d467e, scenario 1751 | It is as strict. | |
| 5bc2649f, the two scripts | They are looser than in 0.2.0, as the fixes demand. The migration's also lacked a commit. | It requires one again. No test yet bounds the cost of a kept step. |
| e7bd7240, the slow joiner | It is looser than its parent, and stricter than in 0.2.0. A joiner that never got in would have passed. | The joiner must get in, and only a wait for room is an expected failure. |

## The changes after 3bd73c1c
| commit | verdict | what followed |
| --- | --- | --- |
| 12dfa3ac, f1c5b580, 240e554f | As strict. | |
| 491a092c | As strict, if tests/test_released_features.py checks that a begun job keeps its packed items. | |
| 0f0180c6 | Looser: it excused a live worker's wrong first state. | It was undone. 027e925c took its place, and is as strict. |
| a97ad8c3 | Looser in two places: any accepted loss excused a missed step, and a path was easier to reach. | deee63c9 replaced both, and is stricter than the original. |
| d0a42fa7 | Looser: it tolerates a bug of the product, and corrects no wrong test. | It was undone. When the bug proved frequent, the same lines came back as [its expected failure](../bugs/verdict-is-lost-with-the-ledger.md). |
| 8d5a73c8 | Looser: with `--min-workers 1`, the differential test's jobs with a loss, a pause or a joiner needed only one of their workers. | It was undone. It had hidden [a bug of the product](../bugs/joiner-after-an-early-stop.md), which now has a strict expected failure. The cases in `make test` pass unchanged. |

## The changes after 277f720a
| commit | verdict | what followed |
| --- | --- | --- |
| 006bcc7d, 5d515254, 1743fb69, a6f0114e | As strict. | |
| 75b44f01, and 4a74b34f which tightened it | Looser: the oracle excused a missed record by a quorum with silent hosts, and a lone host's wait by any silent disk. | The quorum was undone, with [its fix](../bugs/2501-one-paused-host-lowers-the-quorum.md). The wait, which D138 demands, is excused only by the absent machine's present disk, as the reader proposed. |
| 139e39de and e3845e19, scenario 3002 | Looser: it no longer killed a job that saves its log, and did not require its signal. | c6122b8e restored both, and is as strict. Since da76d65d it does not check that the second run reaches step 120. |
| e61d8301, d29e1b52 | Looser than their parents: passes became expected failures. | Each went with the undoing of a fix that had caused a wrong model. The bugs are open again, as at 277f720a. No test covers `on_train_batch_end` after a restart. |
| 90dadb2f | Looser: the test of a long log got 675 s in place of 300 s. | It has 300 s again, less what the hypervisor takes from its cores, as the reader proposed. |
| 2466876c | Too wide: it excused a wide job that never starts on any machine. | It now needs measured steal, exactly that error and violation, and no leftover process. The reader proposed about 30% and the error's mention of etcd. It takes 25% and any wait, since starved starts named five different ones. |
