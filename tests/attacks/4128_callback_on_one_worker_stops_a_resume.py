"""Two workers train a model with a buffer under Lightning. Only the host's first worker has a callback that prints the
loss in `on_train_batch_end`. The job ends after an epoch, and is run again for more.

Today: the first step of the second run gets `MismatchError` for "trainer/buffers", after every restart. So would the
first step after any resize. 0.2.0 goes on.

Right: the job goes on (D126, D28).

Cause: `FitRun._make_up_for_hook` in lightning/_run.py (the fix of 3507) begins a collective if this worker's own
callbacks have that hook, which the members don't agree on.

Control: both workers have the callback.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def train(lab, epochs):
    options = {"workers": 2, "program": "p4128_printer.py", "EVERYWHERE": int(CONTROL), "EPOCHS": epochs}
    machine = lab.alone("job", "--min-workers", 2, **options)
    need(lambda: machine.ended() or errors_of(machine), "the run to end", 280)
    expect(not errors_of(machine) and not machine.poll(), f"the run failed: {errors_of(machine)[:1]}")


def resume(lab):
    train(lab, 1)
    train(lab, 3)


main(resume)
