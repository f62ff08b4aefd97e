"""A Lightning module has a non-persistent buffer that is named in `local`: a sparse matrix, as a graph network has, a
cache that `on_train_epoch_start` sets to `None`, or a cache that `validate` has filled before `fit`. There is one
worker, and no fault.

Today: each fails before step 1 with an error of PyTorch's or Python's. All three train under 0.2.0.

Right: they train (D105, D126, D197).

Cause: `HookChanges.recording` in _trainers/hooks.py calls `_version`, `clone` and `torch.equal` on every buffer, also
on those in `local`. `keeping_buffers` clones them too. Both trainers use them.

Control: the buffer is a dense constant.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def run(lab):
    kinds = ["dense"] if CONTROL else ["sparse", "cleared", "made in validate"]
    machines = {
        kind: lab.alone(f"machine{index}", "--restarts", 0, program="p2701_buffers.py", BUFFER=kind)
        for index, kind in enumerate(kinds)
    }
    need(lambda: all(it.ended() for it in machines.values()), "the runs to end", 280)
    failed = {kind: errors_of(it)[-1:] for kind, it in machines.items() if it.poll()}
    expect(not failed, f"a buffer has crashed the trainer: {failed}")


main(run)
