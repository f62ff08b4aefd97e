"""Three hosts, and no store. One pauses, and another then leaves on a notice. A few seconds later the last one is lost
with its disk, and the paused one wakes. The leader stays, and a new host comes.

Today: the last host has confirmed steps on its disk alone, and they are lost.

Right: "The last host goes on alone if all others have left in good order" (docs/promises.md), and a paused one has not.
So nothing is committed meanwhile, and the job goes on with every confirmed step (D138, B19).

Cause: `awaited_witnesses` in crates/protocol/src/coordinator/durability/replication/lone_disk.rs asks only the last
record's witnesses. That record has dropped the paused host, and names it as `silent`.

Control: the notice comes before the pause.
"""

from harness import CONTROL, kill, main, need, pause, wake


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
    pause(sleeper)
    lab.goes_on(3)
    kill(last)
    lab.lose("h0")

    wake(sleeper)
    lab.host("successor")
    lab.expect_progress(f"after the loss of the only running host at step {lab.newest()}", 20)


main(scenario)
