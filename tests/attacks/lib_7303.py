"""For the scenarios in which a trainer's only worker is killed, and its successor must replay the committed steps."""

from harness import CONTROL, expect, need


def expect_resume(lab, program, habit):
    """The job finishes, or the program is refused before the step of the kill."""
    machine = lab.alone("job", program=program, HABIT=habit)
    need(machine.ended, "the run to end", 200)
    if kills := lab.notes("kills"):
        said = "no worker can replay them" if "worker that can replay" in machine.log() else machine.complaints()[-1:]
        expect(not machine.poll(), f"{kills[0]['committed']} steps were committed, and then the run failed: {said}")
    else:
        expect(not CONTROL and "UsageError" in machine.log(), f"the run failed: {machine.complaints()[-1:]}")
