"""In `on_fit_start`, a Lightning callback logs hyperparameters, and writes a file under `rank_zero_only`. There is one
worker and no fault.

Today: neither is ever done, and there is no warning.

Right: both are there, as under stock Lightning (D105, D191).

Cause: `InstepStrategy.setup_environment` sets `rank_zero_only.rank` to 1 on every worker until the job has a writer,
which is after `setup`, `configure_optimizers` and `on_fit_start`.

Control: the callback does so in `on_train_start`.
"""

from lib_1401 import await_stock, start_stock
from lib_3905 import PROGRAM, result_of

from harness import CONTROL, expect, main, need


def run(lab):
    def has_described(name):
        logged = "".join(it.read_text() for it in lab.folder.glob(f"{name}-out/logs/*/hparams.yaml"))
        return "revision" in logged and (lab.folder / f"{name}-config.txt").exists()

    habit = f"describe in {'on_train_start' if CONTROL else 'on_fit_start'}"
    await_stock(start_stock(lab, PROGRAM, HABIT=habit))
    need(lambda: has_described("stock"), "stock Lightning's files", 0)
    if result_of(lab, "job", HABIT=habit):
        expect(has_described("job"), "no worker has done the hook's work of rank zero")


main(run)
