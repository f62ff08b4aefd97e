"""What the scenarios with several samplers share."""

from lib_1301 import is_refused, run

from harness import expect


def expect_whole_passes(lab, case):
    expect(not is_refused(run(lab, "p2402_samplers.py", CASE=case)), "the program was refused")
    passes = {}
    for step in lab.notes("items"):
        passes.setdefault(step["lap"], []).extend(step["items"])
    expect(len(passes) > 1, "the second pass never came")
    for lap, items in passes.items():
        never = set(range(len(items))) - set(items)
        expect(not never, f"in pass {lap + 1}, {len(never)} of {len(items)} items were never trained")
