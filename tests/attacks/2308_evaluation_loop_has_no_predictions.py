"""A subclass of the Trainer overrides `evaluate`, calls `evaluation_loop` and reads its predictions, as trainers for
question answering do. There is one worker, and no fault.

Today: the predictions are `None`, and the first evaluation fails with a `TypeError`.

Right: it trains as with the stock Trainer, or gets a `UsageError` that names the cause (D105, D198).

Cause: during training, `Trainer.evaluation_loop` in transformers/_trainer.py returns only the metrics and the count.

Control: the stock `evaluate` is used.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, main


def run(lab):
    habit = "evaluates" if CONTROL else "reads predictions"
    stock = start_stock(lab, "p2306_trainer.py", HABIT=habit)
    machine = lab.alone("machine", "--restarts", 0, program="p2306_trainer.py", HABIT=habit)
    await_stock(stock)
    is_refused(machine)


main(run)
