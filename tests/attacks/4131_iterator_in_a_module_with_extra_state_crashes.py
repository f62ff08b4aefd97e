"""Each step sets a list in a module's extra state. It also gives the module an iterator over a `DataLoader`, which is
no part of that state. There is no fault.

Today: the first step ends with `NotImplementedError: ... cannot be pickled`. A wrapper with `__getattr__` in the
iterator's place gives `RecursionError`. 0.2.0 runs the program.

Right: the job leaves alone what it does not save (D126, D137).

Cause: `keeping_references` in torch/_references.py copies every attribute that the loop has replaced, and `_copy`
expects only `TypeError`.

Control: the module gets a list of the batches.
"""

from lib_4121 import weights

from harness import CONTROL, main


def train(lab, local_steps):
    weights(lab, "job", HABIT="loader_list" if CONTROL else "loader", LOCAL_STEPS=local_steps, LAST=8)


def under_diloco(lab):
    train(lab, 4)


def with_a_compiled_block(lab):
    train(lab, 0)


main(under_diloco, with_a_compiled_block)
