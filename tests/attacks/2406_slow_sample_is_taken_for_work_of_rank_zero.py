"""Eight workers take steps of 50 ms under `global_batch=`. One sample of step 20 takes 10 s to read. Much later, the
worker with rank 0 hangs.

Today: the job waits over 20 s for it, where 0.2.0 waited 1 s. The longer limit never runs out. It may pass the workers'
`timeout` although the slow read did not, and then all healthy workers die of `Unreachable`.

Right: a late member is removed after three typical steps, and at least 1 s (D146), and no healthy one fails (D24).

Cause: `LateMembers::add_late` in crates/protocol/src/coordinator/membership/failure_detector/lateness.rs takes the wait
for rank 0's successor for that rank's work, although the successor has also been dealt the late member's samples.
`work_of_rank_0` only ever grows.

Control: the slow sample is the last of its step, so it is never dealt to rank 0.
"""

from harness import CONTROL, expect, main, need


def hang(lab):
    machine = lab.alone("machine", workers=8, program="p2406_slow_sample.py", SLOW=19 * 840 + (839 if CONTROL else 0))
    need(lambda: lab.notes("hangs") and lab.notes("passed"), "the step with the hang to pass", 120)
    waited = lab.notes("passed")[0]["at"] - lab.notes("hangs")[0]["at"]
    failed = machine.log().count("Unreachable:")
    expect(waited < 8, f"the job waited for a hung worker for {waited:.0f} s, and {failed} healthy ones failed")


main(hang)
