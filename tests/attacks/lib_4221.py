"""For the scenarios that give a trainer a use of ranks, modes or callbacks which an earlier version accepted."""

from lib_1401 import errors_of

from harness import expect, need

LIGHTNING, TRAINER = "p4221_lightning_ranks.py", "p4225_trainer_callbacks.py"


def finish(lab, name, program, workers=1, restarts=0, **settings):
    flags = "--min-workers", workers, "--restarts", restarts
    job = lab.alone(name, *flags, workers=workers, program=program, **settings)
    need(job.ended, "the job to end", 280)
    expect(job.poll() == 0, f"the job has exited with {job.poll()}: {errors_of(job)[:1]}")
    return job
