"""Two hosts of a DiLoCo job give a hand-written inner optimizer the same arguments. The second calls its
`load_state_dict` before `join`, as a host does that has kept its own moments on its disk.

Right: it trains, as under 0.3.0 (D126). Control: it loads nothing.
"""

from harness import CONTROL, expect, main
from lib_7606 import join_second


def scenario(lab):
    second, together = join_second(lab, {"OWN": 1}, {"OWN": 1, "LOADS": "" if CONTROL else 1})
    errors = [line for line in second.log().splitlines() if "Error" in line]
    expect(together, f"the second host was refused: {errors[-1:]}")


main(scenario)
