"""Three hosts, and no store. One pauses, further steps are confirmed, and another then leaves on a notice. As a scheduler
would, the scenario releases its machine if it exits with 0. A few seconds later the last host is lost with its disk, and
the paused one wakes.

Right: the steps since the pause are only on the leaver's disk and on the last host's. So the leaver prints `keep this disk`
and exits with 1, and the job goes on from that disk with every confirmed step (D89, B19).

Cause: `LastCopies::judge` freed a host if one that stays had its pieces, although the job could commit on no single disk.

Control: the pause comes after the leaver has gone.
"""

from harness import CONTROL, expect, kill, main, need, pause, wake


def scenario(lab):
    lab.new_job()
    last, leaver, sleeper = hosts = lab.hosts(3)
    lab.warm_up(hosts)
    need(lambda: lab.status().get("copies") == 3, "three copies")

    if not CONTROL:
        pause(sleeper)
        need(lambda: lab.goes_on(5), "steps without the paused host", 5)
    leaver.terminate()
    need(leaver.ended, "the host with notice to exit")
    is_kept = leaver.poll() != 0
    expect(not (CONTROL and is_kept), "the host has failed although two others stay")
    expect(not is_kept or "keep this disk" in leaver.log(), "the host has failed without asking for its disk")
    if not is_kept:
        lab.lose("h1")
    pause(sleeper)
    lab.goes_on(3)
    kill(last)
    lab.lose("h0")

    wake(sleeper)
    lab.host("h1")
    lab.expect_progress(f"after the loss of the only running host at step {lab.newest()}", 20)


main(scenario)
