"""Three models that docs/pytorch.md supports are trained with `local_steps=10`: one with a sparse embedding, one that
is pruned, and one whose blocks are compiled one by one and which `on_apply` uses. There is no fault.

Today: the first crashes with a `NotImplementedError` about `aten::ne`, which 0.2.0 did not. The second crashes in
`join` with a `RuntimeError` about `deepcopy`, as does the old `weight_norm`. The third is told that a weight "is not
saved", and exits with 3.

Right: they train, as they do without `local_steps` (D74).

Cause: in python/instep/torch/_local_training.py, `_optimize` does not make gradients dense, and the outer model is a
`copy.deepcopy`. `join_with_local_steps` declares only the view from `plain_model` as `local`, and not the program's
model.

Control: no `local_steps`.
"""

from lib_1301 import run

from harness import expect, main


def check(lab, habit):
    machine = run(lab, "p2107_models.py", HABIT=habit)
    errors = [line[:120] for line in machine.log().splitlines() if "Error: " in line]
    expect(machine.poll() == 0, f"a supported model can't be trained: {errors[:1]}")


def sparse_embedding(lab):
    check(lab, "sparse")


def pruned_layer(lab):
    check(lab, "pruned")


def compiled_blocks(lab):
    check(lab, "blocks")


main(sparse_embedding, pruned_layer, compiled_blocks)
