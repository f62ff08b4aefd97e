"""Two workers of `instep.join` halve a learning rate of their state in `on_commit`, on the receipt of step 10. The loop
ends its steps with `advance`. After step 20 both hosts are killed, and are started again.

Right: a change of the state outside `apply` is a `UsageError` (D85). If it gives none, the job must go on from its last
receipt (B3). Control: `apply` makes the change.
"""

from harness import main
from lib_6904 import change_and_blackout

main(lambda lab: change_and_blackout(lab, "numpy", "rate", "on_commit"))
