"""A second host joins a DiLoCo job."""

from harness import need

PROGRAM = "p7606_diloco.py"


def join_second(lab, jobs, others):
    """Returns that host, once it has ended or has trained, and the number of steps that it took with the first."""
    lab.new_job("--store", lab.store)
    first = lab.host("first", program=PROGRAM, **jobs)
    need(lambda: len(lab.steps()) > 3, "some steps")
    second = lab.host("second", "--restarts", 0, program=PROGRAM, **others)
    need(lambda: second.ended() or len(lab.steps([second])) > 20, "the second host to train or to be refused")
    return second, len(set(lab.steps([first])) & set(lab.steps([second])))
