"""A model with a compiled block has the program's dict of options as its extra state, and `on_apply` changes that dict
by the program's name for it. The job trains six steps, and is then run again for twelve.

Today: the first run finishes, and the second is refused in step 7. 0.2.0 refused the program in step 1.

Right: the job goes on, or the program is refused before it has trained (B17).

Cause: `keeping_references` in torch/_references.py keeps the dict through a load only while its values are equal, as
they are in a new job. After any later load the model has another dict than the program.

Control: `on_apply` reaches the dict through the model.
"""

from lib_1401 import is_refused
from lib_4221 import finish

from harness import CONTROL, main

PROGRAM = "p4247_options.py"


def run(lab):
    if not is_refused(lab.alone("job", "--restarts", 0, program=PROGRAM, STEPS=6, BY_MODEL=int(CONTROL))):
        finish(lab, "job", PROGRAM, STEPS=12, BY_MODEL=int(CONTROL))


main(run)
