# A drill failed a sound job on a slow machine

Status: open. It is partly fixed. What stays open is under **Left**.

**Found by** CI and a test run under load, in `test_faults_on_control_machines`, `test_stand_ins_in_pytorch` and tests/test_check.py. CI's output of the first was cut, so it was run beside busy loops, where it failed in three ways.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| "at the end, `fault[4]` was still waiting for a leader" | How long a fault is held depends on the machine's speed, and the end did not. | None. `test_faults_on_control_machines` is marked `own_cores`. | |
| The killed worker had not been admitted. | With Python stand-ins, the schedule began with the first commit of the quickest. | It waits for all, as with PyTorch. | `test_the_schedule_waits_for_a_stand_in_in_python_that_is_slow_to_start` |
| "some workers had not joined after 62 s", or "the job hung" before step 1 | The limits of the start and of the final resume, and the checker's, included the import of PyTorch. Beside six busy loops on one core, the first commit came after 95 s. | None. `test_stand_ins_in_pytorch` is marked `own_cores`. | |
| All statuses came from one leader. | On a slow machine a standby rightly waits for up to 5 s. The test's faults last for 1 or 2 s, so a race after the power loss decided it. That also happened when it ran alone. | The test was wrong, and now asks for three terms. Another asks that a standby leads within 5 s of a kill, a pause or a cut. One second reader found a version that asked for any new term looser, and wanted 2 s. Another found this one as strict. | `test_a_standby_takes_over_from_a_leader_that_stays_away` |

**Undone.** A second reader found that two fixes had made every drill less strict.
- The end waited for about a minute for a held fault and for its undoing. So it excused a leader that came far later than the 5 s of the design. A fault that is still held at the end is an error again.
- The limits of the start and of the final resume, and the checker's, counted from the end of PyTorch's import. That gave a start up to ten more minutes. They include the import again.

**Left.** On a starved machine, a drill can still fail a sound job as in the table's first and third rows, or for a hang. That depends on the machine's speed, so no test is expected to fail.
For the hang, four drills of `test_faults_on_control_machines` shared two cores that stalled for half of the time, for 500 ms on average. The first commit then took 20 s, each fault struck before the job had recovered from the last, and the checker called the 26 to 33 s without a commit a hang.
The job went on afterwards, and broke no other promise. With two drills and stalls of 150 ms, that did not happen in four runs.
