"""The sharded job of 6301, whose optimizer keeps views of the weights, is killed after step 8 under 0.3.0. This version
replays those steps, so it has the views. It trains to step 13, and is killed too.

Today: it has saved a snapshot of step 8 that records no views. So its own steps 9 to 13 can't be replayed.

Right: the job goes on after step 13 (B3, D125). Control: this version takes the first steps too.
"""

from harness import expect, kill, main, need
from lib_6301 import expect_plain_model, run, start
from lib_7605 import start_released

PROGRAM = "p6301_cached_weights.py"


def kill_after(lab, host, step):
    need(lambda: lab.newest() == step, f"step {step}", 90)
    kill(host)


def scenario(lab):
    settings = {"UNTIL": 20, "TRIGGER": True}
    kill_after(lab, start_released(lab, PROGRAM, "--processes", 2, "--save", "log", RESTS_AFTER=8, **settings), 8)
    kill_after(lab, start(lab, PROGRAM, "--save", "log", RESTS_AFTER=13, **settings), 13)
    host = run(lab, PROGRAM, **settings)
    said = [line.partition("waiting for ")[2].partition(":")[0] for line in host.complaints() if "can replay" in line]
    expect(not host.returncode, f"13 steps were committed, 5 of them by this version. The job waits for {said[-1:]}")
    expect_plain_model(lab, PROGRAM, "after the upgrade", UNTIL=20)


main(scenario)
