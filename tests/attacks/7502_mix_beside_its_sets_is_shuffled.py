"""As 6809, but the data set around the mix keeps the mix's two sets as attributes too. There is no fault.

Today: the first attribute counts as the job's data, although nothing reads it alone, and the mix as data beside it,
whose reads are not looked at. So the Trainer shuffles the mix, two thirds of the samples are books from the first step
on, and the host exits with 0.

Right: the ratio changes "exactly at position p" (D293), so no book is trained. A clear refusal is right too.

Control: it keeps only the mix, which is refused.
"""

from harness import CONTROL, main
from lib_6808 import expect_only_pages


def case(lab):
    host = lab.alone("h", "--restarts", 0, program="p7502_corpus.py", READING="mix" if CONTROL else "sets")
    expect_only_pages(lab, host, may_refuse=True)


main(case)
