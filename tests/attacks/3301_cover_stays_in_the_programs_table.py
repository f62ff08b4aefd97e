"""A loop sets a module's extra state in every step, as diloco.md asks, to an entry of a table of its own. There is no
fault.

Today: the table's values are replaced by objects of instep. `phase.activation is Activation.TANH` is then false, so
the job trains another model and exits with 0. With numbers in the table the job is refused. 0.2.0 ran both rightly.

Right: the forward pass sees what the step has set (D126, B9, diloco.md).

Cause: `HeldValues.cover` in torch/_held_values.py writes into the loop's own record or dict. `_remove` looks for the
cover only through the module, which has another record by then.

Control: each step makes a new record or dict.
"""

from lib_1401 import errors_of, is_refused

from harness import CONTROL, expect, main


def train(lab, loop, local_steps):
    machine = lab.alone("job", program="p3301_extra_state.py", LOOP=loop, LOCAL_STEPS=local_steps, LAST=24)
    expect(not is_refused(machine), f"a sound program was refused: {errors_of(machine)[:1]}")
    wrong = [each["step"] for each in lab.notes("activations") if each["used"] != each["meant"]]
    expect(not wrong, f"{len(wrong)} of 24 steps have used another activation than they had set")


def records_under_diloco(lab):
    train(lab, "fresh" if CONTROL else "phases", 4)


def records_with_a_compiled_block(lab):
    train(lab, "fresh" if CONTROL else "phases", 0)


def numbers(lab):
    train(lab, "copies" if CONTROL else "tables", 4)


main(records_under_diloco, records_with_a_compiled_block, numbers)
