"""The program of 6301, whose optimizer keeps views of shards, keeps step 5 under 0.3.0 and is killed after step 8.

Today: that snapshot doesn't say which tensors were views, so steps 6 to 8 can't be replayed, as under 0.3.0 itself.

Right: the job goes on. Control: this version takes the first steps too.
"""

import time

from harness import expect, kill, main, need
from lib_6301 import run
from lib_7605 import start_released


def expect_finished(host):
    need(host.ended, "the run to end", 120)
    said = [line.partition("waiting for ")[2].partition(":")[0] for line in host.complaints() if "can replay" in line]
    expect(not host.returncode, f"the job waits for {said[-1:] or host.complaints()[-1:]}")


def views_of_shards(lab):
    program, settings = "p6301_cached_weights.py", {"UNTIL": 12, "TRIGGER": True}
    host = start_released(lab, program, "--processes", 2, "--keep-every", 5, RESTS_AFTER=8, **settings)
    need(lambda: lab.newest() == 8, "step 8", 90)
    time.sleep(2)
    kill(host)
    expect_finished(run(lab, program, **settings))


main(views_of_shards)
