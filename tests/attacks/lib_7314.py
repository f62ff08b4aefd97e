"""Compares a first step's gradient on two workers with that of the stock Trainer."""

import math

from harness import expect
from lib_1401 import await_stock, is_refused, start_stock

PROGRAM = "p7314_own_methods.py"


def compare(lab, of_stock, **settings):
    stock = start_stock(lab, PROGRAM, **settings | of_stock)
    job = lab.alone("job", "--min-workers", 2, workers=2, program=PROGRAM, **settings)
    await_stock(stock)
    if not is_refused(job):
        right, got = (lab.notes("logs", [each])[0] for each in (stock, job))
        norm, loss = (got[name] / right[name] for name in ("norm", "loss"))
        is_right = math.isclose(norm, 1, rel_tol=1e-3)
        expect(is_right, f"the gradient is {norm:.2f} times the stock Trainer's, and the logged loss {loss:.2f} times")
