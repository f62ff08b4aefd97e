"""A job has `--max-workers 1`, and one host of version v1. The operator requires v2, whose gradients are all NaN, and
starts one host of it. The control has two old hosts and `--max-workers 2`.

Right: the old host gets no error, and trains on. operations.md says so of a version that sends NaN on trial, and
excepts only the comparison of tensors in a job of one member.
"""

from harness import CONTROL, expect, main, need, until

PROGRAM, MEMBERS = "p7704_counter.py", 2 if CONTROL else 1


def scenario(lab):
    lab.new_job("--store", lab.store, "--max-workers", MEMBERS)
    old = lab.hosts(MEMBERS, "--program-version", "v1", program=PROGRAM)
    need(lambda: all(len(lab.steps([host])) > 12 for host in old), "the old hosts to train")
    lab.operate("require", "--program-version", "v2")
    new = lab.host("new", "--program-version", "v2", program=PROGRAM, NAN_FROM=1)
    need(new.ended, "the new host to fail", 90)

    goal = lab.newest() + 10
    until(lambda: lab.newest(old) >= goal or all(host.ended() for host in old), 30)
    errors = lab.notes("errors", old)
    expect(
        lab.newest(old) >= goal and not errors,
        f"after {len(lab.notes('applied', [new]))} steps of NaN, the old hosts' exit codes are "
        f"{[host.poll() for host in old]}, and their error is {errors and errors[0]['text'][:100]}. "
        f"The job waits for {lab.status().get('waiting_for')}",
    )


main(scenario)
