"""Three hosts train with version v1, and evaluate 24 items in every fourth step. A host of v2 joins, whose evaluation
has the same `name=` and one more metric. Its model, tensors and `apply` are the same, as operations.md asks. In the
control, both versions have the metric.

Right: every caller gets the sums of its own function over all items, or an error. Each item counts once.
"""

from harness import CONTROL, expect, main, need

SETTINGS = {"program": "p7704_counter.py", "EVALUATE": 4}


def scenario(lab):
    lab.new_job("--store", lab.store)
    old = lab.hosts(3, "--program-version", "v1", METRIC="correct" if CONTROL else "", **SETTINGS)
    need(lambda: all(len(lab.steps([host])) > 12 for host in old), "the old hosts to train")
    new = [lab.host("new", "--program-version", "v2", METRIC="correct", **SETTINGS)]
    need(lambda: len(lab.notes("sums", new)) >= 6 or lab.notes("errors", new), "six evaluations")
    got = [(it["step"], it["sums"].get("correct")) for it in lab.notes("sums", new)]
    expect(all(count == 24 for _, count in got), f"of 24 items, the new metric has counted these, by step: {got}")


main(scenario)
