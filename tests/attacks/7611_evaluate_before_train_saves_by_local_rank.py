"""As 7009, but the callback asks for `args.local_rank`, and saves by `save_pretrained`.

Right: the folder has the best model (D105), or the script is refused before that is overwritten, as docs/trainers.md
says of code that "asks for its rank or saves there". The control's script doesn't evaluate first.
"""

from harness import CONTROL, expect, main
from lib_1401 import is_refused


def run(lab):
    was_refused = is_refused(lab.alone("job", program="p7611_baseline.py", BASELINE=int(not CONTROL)), seconds=150)
    if not was_refused or (lab.folder / "flag.killed").exists():
        step = int((lab.folder / "best" / "step").read_text())
        expect(step == 4, f"the best model is that of step 4, and the folder has that of step {step}")


main(run)
