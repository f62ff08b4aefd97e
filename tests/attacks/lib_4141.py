"""For the scenarios that give the Trainer a habit which 0.2.0 accepted."""

from lib_1401 import await_stock, errors_of, start_stock
from lib_3901 import distance

from harness import expect, need

PROGRAM = "p4141_trainer_habits.py"


def expect_the_stock_model(lab, **settings):
    stock = start_stock(lab, PROGRAM, **settings)
    job = lab.alone("job", program=PROGRAM, **settings)
    await_stock(stock)
    need(job.ended, "the job to end", 280)
    expect(job.poll() == 0, f"the job has exited with {job.poll()}: {errors_of(job)[:1]}")
    theirs, ours = (lab.notes("results", [each])[0] for each in (stock, job))
    expect(ours["modes"] == theirs["modes"], f"its dropout's modes were {ours['modes']}, and not {theirs['modes']}")
    expect(distance(ours["weights"], theirs["weights"]) < 1e-5, "its weights are not the stock Trainer's")
