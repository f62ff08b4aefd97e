"""The Trainer trains on a mix whose books have a weight of 0 before position 800. The mix's items are no dicts, so the
script puts a small data set around it that makes them. The job takes 640 samples in all. There is no fault.

Today: the Trainer shuffles the outer set, and so reads the mix anywhere. Two thirds of the samples are books from the
first step on, and the host exits with 0. The job sees each of these reads, and takes the mix to have dealt positions 0
to 639. It is the same with `instep.torch.Sampler(job, len(data))`.

Right: the ratio changes "exactly at position p" (D293), so no book is trained. A clear refusal is right too.

Control: the Trainer has the mix itself, and a collator makes the dicts.
"""

from harness import CONTROL, main
from lib_6808 import expect_only_pages


def case(lab):
    host = lab.alone("h", "--restarts", 0, program="p6809_wrapped.py", WRAPPED="" if CONTROL else "1")
    expect_only_pages(lab, host, may_refuse=not CONTROL)


main(case)
