"""A model has a frozen teacher, which a hook of the optimizer moves towards the student after each step, as in BYOL. It
is trained with `local_steps=10`, and there is no fault.

Today: each of the job's steps puts the teacher back to its first weights. The job finishes with 0 and without a
warning. The same happens to a frozen parameter that the forward pass updates, such as a codebook or a router's bias.

Right: the teacher follows, as it does without `local_steps` (D106, B9), or a `UsageError`.

Cause: `LocalTraining.hand_over` in python/instep/torch/_local_training.py passes on only buffers and trained
parameters, and `reset` then overwrites all others. `check_between_steps` compares them only after that.

Control: no `local_steps`.
"""

from lib_1301 import is_refused, run

from harness import expect, main


def teacher(lab):
    if is_refused(run(lab, "p2106_teacher.py")):
        return
    weight = lab.notes("ends")[0]["teacher"]
    expect(weight > 0.99, f"the job finished, and the teacher's weight is {weight:.3f} where the student's is 1")


main(teacher)
