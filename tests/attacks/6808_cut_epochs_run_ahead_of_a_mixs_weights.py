"""Lightning trains on a mix whose books have a weight of 0 before position 800. `limit_train_batches` cuts an epoch to
ten steps, as people do with data that are too large for one. The job takes 640 samples in all. There is no fault.

Today: each epoch begins at a multiple of the mix's length, so the second is far beyond position 800. From sample 160
on, three of four are books, and the host exits with 0.

Right: the ratio changes "exactly at position p" (D293, D297), so no book is trained. The job finishes, since the
trainers "take a mix as they take any of these sets".

Control: the epochs are not cut.
"""

from harness import CONTROL, main
from lib_6808 import expect_only_pages


def case(lab):
    host = lab.alone("h", "--restarts", 0, program="p6808_schedule.py", LIMIT=0 if CONTROL else 10)
    expect_only_pages(lab, host, may_refuse=False)


main(case)
