"""Two hosts train with version v1 and `global_batch=2`, so each has one sample. The operator requires v2, which is the
same program, and starts it on one spare machine. The control has `global_batch=3`.

Right: an old host leaves. operations.md says that one spare machine is enough, and 0.3.0 replaced it after ten steps.
"""

from harness import CONTROL, expect, main, need, until

SETTINGS = {"program": "p7701_counter.py", "BATCH": 3 if CONTROL else 2}
STEPS = 150


def scenario(lab):
    lab.new_job("--store", lab.store)
    old = lab.hosts(2, "--program-version", "v1", **SETTINGS)
    need(lambda: all(len(lab.notes("applied", [host])) > 12 for host in old), "the old hosts to train")
    lab.operate("require", "--program-version", "v2")
    # Whether the new worker gets a sample may depend on its rank, so one that passes is followed by the next.
    for number in range(len(old)):
        new = lab.host(f"new{number}", "--program-version", "v2", **SETTINGS)

        def has_replaced_one(number=number):
            return sum(host.ended() for host in old) > number

        need(lambda new=new: has_replaced_one() or len(lab.notes("applied", [new])) > STEPS, "the new worker's steps")
        has_left, steps, status = until(has_replaced_one, 2), lab.notes("applied", [new]), lab.status()
        expect(
            has_left,
            f"no old host has left for a sound worker that has taken {len(steps)} steps, with "
            f"{sum(it['samples'] for it in steps)} samples. Status has {status.get('rollout')}, waits for "
            f"{status.get('waiting_for')}, and warns of {status.get('warnings')}",
        )


main(scenario)
