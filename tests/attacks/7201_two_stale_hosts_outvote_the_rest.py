"""Two of six hosts have an earlier program, which lacks a decay of one small array from step 10 on. They have the
ranks 0 and 3, and so hash the same share. There is no fault, and the loop ends after step 22.

Right: the two are found to have drifted, and the job ends with the state of the other four (D16, D21, B9).
Control: the stale hosts have the ranks 0 and 1.
"""

import math

from harness import expect, main, until
from lib_7201 import TURN, begin, right_bias


def scenario(lab):
    hosts, stale = begin(lab, TURN)
    lab.release(hosts)
    sound = [host for host in hosts if host.name not in stale]
    expect(until(lambda: all(host.ended() for host in sound), 60), "the sound hosts did not end")
    biases = sorted({note["bias"] for note in lab.notes("ends") if note["outcome"] == "finished"})
    expect(
        len(biases) == 1 and math.isclose(biases[0], right_bias(TURN)),
        f"four of six members had the bias {right_bias(TURN):.3f}, and the job has finished with {biases}. "
        f"The sound hosts exit with {[host.poll() for host in sound]}",
    )


main(scenario)
