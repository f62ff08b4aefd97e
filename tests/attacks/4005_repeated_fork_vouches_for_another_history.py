"""A job is backed up at step 10, trained on with a wrong program, and forked at step 20. The operator then restores the
backup, trains those steps again with the mended program, and gives the same `instep fork` again.

Today: it exits with 0 and "has this fork already", but the fork has the wrong program's state.

Right: the command fails, as for any other fork in that place, or the fork has the source's state (D109, D162).

Cause: cli/src/fork/mod.rs compares only `Origin`: the job's id, the step and the skips, and not the state's hash.

Control: the second fork goes to an empty place.
"""

from lib_1501 import read_export

from harness import CONTROL, expect, instep, main, need


def train(lab, last, rate):
    run = lab.alone("run", "--keep-every", 10, program="p4005_rate.py", UNTIL=last, RATE=rate)
    need(lambda: run.poll() == 0, f"step {last}", 120)


def fork(lab):
    return instep("fork", "--from", lab.folder / "run", "--step", 20, "--dir", lab.folder / "fork")


def weight_in(lab, name):
    out = lab.folder / f"{name}.safetensors"
    need(lambda: not instep("export", "--dir", lab.folder / name, "--step", 20, "--out", out).returncode, "an export")
    return read_export(out)[1][0]


def scenario(lab):
    train(lab, 10, 1)
    lab.back_up("run")
    train(lab, 30, 100)
    need(lambda: not fork(lab).returncode, "the first fork")
    lab.restore("run")
    train(lab, 30, 1)
    if CONTROL:
        lab.lose("fork")
    if fork(lab).returncode == 0:
        source, copy = weight_in(lab, "run"), weight_in(lab, "fork")
        expect(source == copy, f"the fork has succeeded, but has the weight {copy} where its source has {source}")


main(scenario)
