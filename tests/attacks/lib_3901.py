"""For the scenarios that compare a small BERT's training with that of the stock Trainer."""

from lib_1401 import await_stock, is_refused, start_stock

PROGRAM = "p3901_small_bert.py"


def results_of_both(lab, workers, **settings):
    """The stock Trainer's and the job's, which is `None` if it was refused."""
    stock = start_stock(lab, PROGRAM, **settings | {"FOLDER": "stock-out"})
    job = lab.alone("job", "--min-workers", workers, workers=workers, program=PROGRAM, **settings)
    await_stock(stock)
    return lab.notes("results", [stock])[0], None if is_refused(job) else lab.notes("results", [job])[0]


def distance(first, second):
    return max(abs(one - other) for one, other in zip(first, second, strict=True))
