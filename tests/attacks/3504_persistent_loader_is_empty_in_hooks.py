"""One worker trains under Lightning, with `persistent_workers=True`. `on_train_start` goes through
`trainer.train_dataloader`, as scripts do to count their classes or to calibrate. There is no fault.

Today: the loader yields nothing for as long as `fit` lasts, and nothing warns. Under 0.2.0 it yielded all samples.

Right: the hook sees the data, as it does without instep (D105, D126).

Cause: `InstepStrategy.process_dataloader` in lightning/_strategy.py gives the loader an empty batch sampler while
Lightning opens it. A persistent loader keeps that iterator, which keeps the empty sampler.

Control: the loader's processes are not persistent.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    habits = "reads" if CONTROL else "reads persists"
    expect(not is_refused(lab.alone("machine", program="p3504_lightning.py", HABITS=habits)), "the job was refused")
    samples = lab.notes("reads")[0]["samples"]
    expect(samples == 48, f"the hook has read {samples} of the loader's 48 samples")


main(run)
