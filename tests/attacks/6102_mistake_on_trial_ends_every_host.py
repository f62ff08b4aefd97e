"""Three hosts train a GAN with version v1. The operator requires v2, and starts one host with one worker of it.

In its third step, well within its trial of ten, v2 makes a mistake that instep refuses: one backward() reaches both
optimizers. A branch that runs only now and then, such as a lazy regulariser, does that. The control's v2 is sound.

Right: only the new worker gets an error, and the old hosts train on. operations.md says that a version which crashes in
its first steps has no successors, so the old hosts train on, and fleet.md saves an error only if no sound member is
left."""

from harness import CONTROL, expect, main, need, until


def scenario(lab):
    lab.new_job("--store", lab.store, "--patience", 20)
    old = lab.hosts(3, "--program-version", "v1", program="p6102_gan.py", FORGETS=0)
    need(lambda: all(len(lab.steps([host])) > 12 for host in old), "the old hosts to train", 100)
    lab.operate("require", "--program-version", "v2")
    new = lab.host("new", "--program-version", "v2", program="p6102_gan.py", FORGETS=int(not CONTROL))

    if CONTROL:
        need(lambda: len(lab.steps([new])) > 20 or lab.notes("errors"), "the new worker to train")
        return expect(not lab.notes("errors"), "a worker got an error")

    need(lambda: lab.notes("errors", [new]), "the new worker's error")
    goal = lab.newest() + 20
    until(lambda: all(lab.newest([host]) >= goal or host.ended() for host in old), 45)
    errors = lab.notes("errors", old)
    expect(
        not errors and all(lab.newest([host]) >= goal for host in old),
        f"after the error of one worker on trial, {len(errors)} old workers got one too "
        f"({errors and errors[0]['text']}). "
        f"The old hosts' exit codes are {[host.poll() for host in old]}, and the job waits for "
        f"{lab.status().get('waiting_for')}",
    )


main(scenario)
