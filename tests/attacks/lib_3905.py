"""For the scenarios that give Lightning a common habit."""

from lib_1401 import is_refused

PROGRAM = "p3905_lightning_habits.py"


def result_of(lab, name, **settings):
    """Runs a job of one worker to its end. Returns `None` if it was refused."""
    job = lab.alone(name, program=PROGRAM, **settings)
    return None if is_refused(job) else lab.notes("results", [job])[0]
