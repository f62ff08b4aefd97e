"""All processes of a sharded group call `zero_grad` in a step whose gradient has an infinite row.

Today: the process whose shard lacks that row is refused, at every restart.

Right: the job finishes, as under 0.3.0, since gradients that are not finite may be cleared (D74). Control: replicated.
"""

from harness import CONTROL, expect, main
from lib_6301 import error_of, run


def scenario(lab):
    host = run(lab, "p7610_guard.py", TRIGGER=not CONTROL)
    expect(not host.returncode, f"the job failed: {error_of(host)}")


main(scenario)
