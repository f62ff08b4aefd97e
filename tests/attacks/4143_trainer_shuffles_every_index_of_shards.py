"""The Trainer, with its default sampler, takes two steps on 20 million items of `instep.data`. There is no fault.

Today: `train` takes 46 bytes for each item, or over 900 MB, in every worker and at every start. A billion items would
take 46 GB. 0.2.0 took about 30 MB.

Right: the memory doesn't grow with the number of items, as under 0.2.0 (D126, D197).

Cause: since the fix of 3907, `StepLoader._draws_all_items` in _trainers/loader.py asks any sampler that is not exactly
of three types. Accelerate gives the Trainer a subclass of `RandomSampler`, which makes a list of all indices first.

Control: the Trainer's sampler is sequential.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main

ROWS = 20_000_000


def run(lab):
    job = lab.alone("job", program="p4143_many_rows.py", ROWS=ROWS, ORDER="sequential" if CONTROL else "random")
    expect(not is_refused(job), "the job was refused")
    megabytes = lab.notes("results")[0]["megabytes"]
    expect(megabytes < 300, f"two steps on {ROWS} items have taken {megabytes} MB")


main(run)
