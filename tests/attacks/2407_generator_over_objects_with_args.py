"""A stream is made by `IterableDataset.from_generator`, and is sharded by a list of the program's own readers. Each
keeps the command line's options as `self.args`. There is no fault.

Today: `from_huggingface` fails with "TypeError: 'Namespace' object is not iterable". Under 0.2.0 the program ran.

Right: it keeps working (D126, D186).

Cause: `_names` in python/instep/data/_stages.py iterates over the `args` of any object in such a list, since one class
of `datasets` has its files there.

Control: the attribute has another name.
"""

from lib_1301 import run

from harness import expect, main


def readers(lab):
    machine = run(lab, "p2407_readers.py", HF_HOME=lab.folder / "cache", HF_HUB_OFFLINE=1)
    expect(machine.poll() == 0, f"the stream can't be read: {machine.complaints()[:1]}")


main(readers)
