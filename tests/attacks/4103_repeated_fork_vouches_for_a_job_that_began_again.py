"""A fork's store loses the snapshot, and the operator accepts that the fork goes back to the very beginning. Since the
old job still has the step, the operator then runs the same `instep fork` again.

Today: it exits with 0, and says that the store "has this fork already", although nothing of step 20 is left there.
Before `instep recover`, the same command fails.

Right: a success means that the new job goes on after that step, so that the old one may be deleted (D109).

Cause: `check_same_history` and `check_earlier_fork` (cli/src/fork/mod.rs) pass if the record has no copy to look at.
Nothing asks whether the job has gone back to before the step of its origin.

Control: the store loses nothing.
"""

from lib_1501 import COUNTED, keep_dry_runs_in

from harness import CONTROL, expect, instep, main, need


def scenario(lab):
    keep_dry_runs_in(lab)
    run = lab.alone("run", program=COUNTED, UNTIL=20)
    need(lambda: run.poll() == 0, "the old job", 120)
    fork = "fork", "--from", lab.folder / "run", "--step", 20, "--store", lab.store
    need(lambda: not instep(*fork).returncode, "the fork")
    if not CONTROL:
        for path in (lab.folder / "store/data").iterdir():
            path.unlink()
    lab.coordinator("--store", lab.store)
    lab.operate("recover", "--accept-data-loss")
    if not (again := instep(*fork)).returncode:
        hosts = lab.hosts(1, program=COUNTED)
        need(lambda: lab.steps(hosts), "the fork's first step", 120)
        first = lab.steps(hosts)[0]
        expect(first == 21, f"the fork begins with step {first}, after a success that said: {again.stderr}")


main(scenario)
