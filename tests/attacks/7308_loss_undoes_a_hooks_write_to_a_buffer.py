"""A Trainer's callback halves a buffer through `.data` in `on_step_end`. One of two workers is killed in step 6.

Right: the buffer is halved once for each step, as under the stock Trainer (D105, D218), or the program is refused.
The control's callback writes without `.data`.
"""

from harness import CONTROL, expect, main
from lib_1401 import is_refused


def run(lab):
    if not is_refused(
        lab.alone("job", "--min-workers", 2, workers=2, program="p7308_anneals.py", DATA=int(not CONTROL))
    ):
        values = {it["value"] for it in lab.notes("temperatures") if it["step"] == 12}
        expect(values == {1}, f"the run exited with 0, and the buffer is {values} after step 12, and not 1")


main(run)
