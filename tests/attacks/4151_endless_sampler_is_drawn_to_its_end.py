"""A Lightning job ends by `max_steps`, and has a practically endless sampler over an `instep.data` set, as
`RandomSampler(replacement=True, num_samples=10**10)` is. Here it has five million items. There is no fault.

Today: every worker draws all of them twice before its first step, and keeps 8 bytes for each. With 10**10 that is hours
and 80 GB, in which nothing says why the job doesn't start. 0.2.0 started at once.

Right: the job doesn't draw a whole epoch for four steps, as stock Lightning doesn't (D105, D126).

Cause: since the fix of 3907, `StepLoader._ask_sampler` in _trainers/loader.py also draws whole epochs over `Shards`.

Control: the sampler has 1,000 items.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    job = lab.alone("job", program="p4151_endless_sampler.py", DRAWS=1000 if CONTROL else 5_000_000)
    expect(not is_refused(job), "the job was refused")
    drawn = lab.notes("results")[0]["drawn"]
    expect(drawn < 4_000_000, f"four steps of four items have drawn {drawn} from the sampler")


main(run)
