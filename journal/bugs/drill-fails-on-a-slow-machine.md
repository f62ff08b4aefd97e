# A drill failed a sound job on a slow machine

**Status:** fixed, but for the case under **Left**.

**Found by** CI and a test run under load, in `test_faults_on_control_machines`, `test_stand_ins_in_pytorch` and tests/test_check.py. CI's output of the first was cut, so it was run beside busy loops, where it failed in three ways.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| "at the end, `fault[4]` was still waiting for a leader" | How long a fault is held depends on the machine's speed, and the end did not. | On one machine the end waits for a held fault and for its undoing, for as long as the start may take. | `test_the_end_waits_for_a_fault_that_is_held` |
| The killed worker had not been admitted. | With Python stand-ins, the schedule began with the first commit of the quickest. | It waits for all, as with PyTorch. | `test_the_schedule_waits_for_a_stand_in_in_python_that_is_slow_to_start` |
| "some workers had not joined after 62 s", or "the job hung" before step 1 | The limits of the start and of the final resume, and the checker's, included the import of PyTorch. Beside six busy loops on one core, the first commit came after 95 s. | They keep their lengths, and count from the end of the import. | `a_slow_import_is_no_hang_but_a_slow_start_after_it_is`, and that of crates/drill/src/imports.rs |
| All statuses came from one leader. | On a slow machine a standby rightly waits for up to 5 s. The test's faults last for 1 or 2 s, so one machine may lead throughout. | The test was wrong. | |

**Cost.** A drill whose fault can never be applied reports that about a minute later. One whose import hangs does so after eleven minutes.

**Left.** Four such drills shared two cores that stalled for half of the time, for 500 ms on average. The first commit then took 20 s, each fault struck before the job had recovered from the last, and the checker called the 26 to 33 s without a commit a hang.
The job went on afterwards, and broke no other promise. With two drills and stalls of 150 ms, that did not happen in four runs.
