"""Four processes with one sample each submit the integers 1, 2, 2 and 3 as a sample_mean, in two groups of two.

A second element has 1, 2, 1 and 3, whose mean rounds down to 1. In the control they are four plain workers.

Right: the results are 2 and 1, since each process counts by its weight and a mean is rounded down once. A group's
refusal before any step is right too, as an additive job gives for the same tensor."""

from harness import CONTROL, expect, main, need


def scenario(lab):
    workers, processes = (4, 1) if CONTROL else (2, 2)
    host = lab.alone(
        "h0", "--processes", processes, "--min-workers", workers, workers=workers, program="p6103_integer_mean.py"
    )
    need(host.ended, "the job to end", 100)
    results = {tuple(it["values"]) for it in lab.notes("results")}
    need(lambda: results or lab.notes("refusals"), "a result or a refusal", 0)
    expect(results or not CONTROL, "plain workers were refused")
    expect(results <= {(2, 1)}, f"the means of 1, 2, 2 and 3, and of 1, 2, 1 and 3, are {results}")


main(scenario)
