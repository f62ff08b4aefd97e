"""Under DiLoCo, a model returns its dict of options as extra state, and `set_extra_state` assigns it. `on_apply` reads
one of the options by the program's own name for that dict. Nothing ever changes it, and there is no fault.

Today: `UsageError: step 1 has put `options` in report() into the state`. A job that 0.2.0 has trained with this program
gets the same in its next step.

Right: the program runs, as under 0.2.0 (D126, D125).

Cause: `keeping_references` in torch/_references.py leaves the program's dict in the worker's own model, and
`LocalTraining.apply` in torch/_local_training.py then hands that very dict to the outer copy.

Control: `on_apply` reads the option through the model.
"""

from lib_4121 import run, weights

from harness import CONTROL, main

SETTINGS = {"HABIT": "report_by_model" if CONTROL else "report", "LOCAL_STEPS": 4}


def new_job(lab):
    weights(lab, "job", LAST=8, **SETTINGS)


def job_of_the_last_release(lab):
    run(lab, "job", is_released=True, LAST=8, **SETTINGS)
    weights(lab, "job", LAST=16, NONE_IS_FROZEN=1, **SETTINGS)


main(new_job, job_of_the_last_release)
