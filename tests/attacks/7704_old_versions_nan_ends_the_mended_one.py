"""Two hosts train with version v1, whose gradients are NaN from step 30 on. The operator requires v2, which is mended,
and starts two hosts of it at once. The control's v1 is sound.

Right: v2 takes the job over and trains, as in 0.3.0. Its workers send only finite gradients, so none gets an error.
"""

from harness import CONTROL, expect, main, need, until

PROGRAM, BAD_STEP = "p7704_counter.py", 30


def scenario(lab):
    lab.new_job("--store", lab.store)
    old = lab.hosts(2, "--program-version", "v1", program=PROGRAM, NAN_FROM=0 if CONTROL else BAD_STEP)
    need(lambda: lab.newest() >= BAD_STEP, "the old hosts to train")
    lab.operate("require", "--program-version", "v2")
    new = [lab.host(f"new{number}", "--program-version", "v2", program=PROGRAM) for number in range(2)]
    need(lambda: lab.notes("applied", new), "the new version to take part")
    first = lab.notes("applied", new)[0]

    def trains():
        return lab.notes("applied", new)[-1]["weight"] > first["weight"] + 30

    until(lambda: trains() or all(host.ended() for host in new), 60)
    errors = lab.notes("errors", new)
    expect(
        trains() and not errors,
        f"the mended version took part in steps {first['step']} to {lab.newest()}, and never took over. "
        f"{len(errors)} of its workers got an error ({errors and errors[0]['text'][:120]}). The exit codes are "
        f"{[host.poll() for host in old + new]}, and the job waits for {lab.status().get('waiting_for')}",
    )


main(scenario)
