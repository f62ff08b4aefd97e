"""Four hosts of two workers train a small model. One has an earlier program, which lacks a decay from step 10 on, and
its `apply` takes 20 ms where the others' takes 250. The store is a bucket whose puts take 50 ms. There is no fault.

Right: the stale workers are found to have drifted, and the job ends with the state of the other six (D16, D21, B9).
Control: the stale host is the slow one.
"""

import math
import time

from harness import CONTROL, expect, main, need, until
from stores import Bucket

RIGHT_BIAS = 0.99**21


def scenario(lab):
    gateway = Bucket(lab).gateway()
    gateway.fault = lambda method, _: time.sleep(0.05 * (method == "PUT"))
    lab.new_job("--store", gateway.url, "--save", "log", "--min-workers", 8)
    options = {"program": "p7203_decays_a_small_model.py", "workers": 2}
    sound = lab.hosts(3, SECONDS=0.02 if CONTROL else 0.25, **options)
    lab.host("stale", STALE=1, SECONDS=0.25 if CONTROL else 0.02, **options)
    need(lambda: lab.newest() >= 1, "step 1")
    lab.operate("resize", "--min-workers", "1")
    need(lambda: lab.newest() >= 30 and any(note["outcome"] == "finished" for note in lab.notes("ends")), "the end")
    until(lambda: all(host.ended() for host in sound), 20)
    biases = sorted({note["bias"] for note in lab.notes("ends") if note["outcome"] == "finished"})
    expect(
        len(biases) == 1 and math.isclose(biases[0], RIGHT_BIAS),
        f"six of eight members would end with the bias {RIGHT_BIAS:.3f}, and the job has finished with {biases}. "
        f"The sound hosts exit with {[host.poll() for host in sound]}",
    )


main(scenario)
