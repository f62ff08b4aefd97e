"""In a Lightning job's first validation, rank 0 makes a folder, into which each validation writes its predictions.
There is one worker and no fault.

Today: every start fails in the sanity check, since nobody has made the folder. 0.2.0 runs it to the end.

Right: the job finishes (D105, D126).

Cause: `run_sanity_check` in lightning/_sanity.py gives rank 0 only to later tries, which the callback does not take
for its first validation.

Control: rank 0 makes the folder in each validation.
"""

from lib_4241 import weights

from harness import CONTROL, main


def run(lab):
    weights(lab, "job", HABIT="once", EACH_TIME=int(CONTROL))


main(run)
