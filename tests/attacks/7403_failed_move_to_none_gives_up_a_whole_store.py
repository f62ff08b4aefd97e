"""All hosts are lost, with their disks, while `instep store --none` waits for its snapshot. New hosts come.

The command has not succeeded, so the operator has kept the old store (recovery.md), which has every committed step.
Right: the job goes on from its last step. It may take `instep store` with the old URL, with or without
`--accept-data-loss`, or the `instep recover` that status names. In the control, the hosts come back with their disks.
"""

import time

from harness import CONTROL, INSTEP, NotSetUp, expect, instep, kill, main, need


def move(lab):
    lab.new_job("--store", lab.store, "--keep-every", 20)
    hosts = lab.hosts(3)
    last = lab.advance(hosts, 45)  # The workers are in a long step, so the new snapshot takes a while.
    command = lab.spawn("move", [INSTEP, "store", "--join", lab.address, "--none"])
    need(lambda: lab.status().get("store", "unknown") is None, "the move to begin its second half")
    time.sleep(1)
    if command.ended():
        raise NotSetUp(f"the move has ended: {command.log()}")
    kill(command, *hosts)
    if not CONTROL:
        lab.lose("h0", "h1", "h2")
    lab.hosts(3)
    if lab.goes_on(8):
        return
    if instep("export", "--store", lab.store, "--out", lab.folder / "state.safetensors").returncode:
        raise NotSetUp("the old store is not whole")

    back = "store", "--join", lab.address, lab.store, "--timeout", 10
    if instep(*back).returncode:
        forecast = instep(*back, "--dry-run").stdout
        if instep(*back, "--accept-data-loss").returncode:
            waits_for = lab.status().get("waiting_for")
            offer = instep("recover", "--join", lab.address).stdout.split("\n")[0]
            expect(
                f"after step {last}" in offer,
                f"the old store has all {last} steps, but `instep store` with its URL times out, also with "
                f"--accept-data-loss, whose dry run says: {forecast} "
                f"The job waits for {waits_for}, which says: {offer}",
            )
            lab.operate("recover", "--accept-data-loss")
    lab.expect_progress("after the way back to the old store", 20)


main(move)
