"""A step is forked into a store, which then loses the fork's only slice. The operator runs the same command again, to make the fork whole.

Today: it exits with 0, and says that the store "has this fork already". Nothing can be exported from it, and no job can go on there. An operator who then
deletes the old job has lost the step.

Right: a fork may be repeated, and the new job goes on after its step (D109). So the command copies what is lacking, or fails.

Cause: `fork` (crates/cli/src/fork/mod.rs) returns as soon as the place has a record with the same origin, and looks at none of its slices.

Control: nothing is lost.
"""

from harness import CONTROL, expect, files_in, instep, main, need
from lib_1501 import COUNTED, flaw_in_export


def scenario(lab):
    machine = lab.alone("machine", "--keep-every", 10, program=COUNTED, UNTIL=35, SIZE=1000)
    need(lambda: machine.poll() == 0, "the job to finish")
    fork = "fork", "--from", lab.folder / "machine", "--step", 20, "--store", lab.store
    need(lambda: instep(*fork).returncode == 0, "the fork", 0)
    for path in [] if CONTROL else files_in(lab.folder / "store/data"):
        path.unlink()
    again = instep(*fork)
    flaw = flaw_in_export(lab, 20, "--store", lab.store)
    expect(not flaw or again.returncode, f"the repeated fork exits with 0, but its export says: {flaw}")


main(scenario)
