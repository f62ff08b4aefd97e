"""Two workers of `instep.torch.join` reset one row of an embedding's table through `.data` in `on_commit`, on the
receipt of step 10. After step 20 both hosts are killed, and are started again.

Right: a change of the state outside `apply` is a `UsageError` (D85). If it gives none, the job must go on from its last
receipt (B3). Control: `on_apply` makes the change.
"""

from harness import main
from lib_6904 import change_and_blackout

main(lambda lab: change_and_blackout(lab, "torch", "data", "on_commit"))
