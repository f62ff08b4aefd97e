"""A fork skips the samples 200 to 299, and is itself forked with further skips. The second fork's store loses the
snapshot, so the operator accepts that it goes back to the very beginning.

Today: it then trains on the samples 200 to 299, although its cursor had listed them as skipped.

Right: a fork never deals a skipped position (D109).

Cause: `Origin::skipped` (cli/src/fork/mod.rs) has only what the last command was told, and the fix of 4011 restores
only that. What the source's cursor had skipped is lost with the snapshot.

Control: the store loses nothing.
"""

import json

from lib_1501 import COUNTED, keep_dry_runs_in, read_export

from harness import CONTROL, expect, instep, main, need


def train_and_fork(lab, name, step, *flags):
    run = lab.alone(name, program=COUNTED, UNTIL=step)
    need(lambda: run.poll() == 0, f"the job in {name}", 120)
    need(lambda: not instep("fork", "--from", lab.folder / name, "--step", step, *flags).returncode, "the fork")


def scenario(lab):
    keep_dry_runs_in(lab)
    train_and_fork(lab, "run", 20, "--skip-samples", "200:300", "--dir", lab.folder / "first")
    train_and_fork(lab, "first", 22, "--skip-samples", "400:450", "--store", lab.store)
    if not CONTROL:
        for path in (lab.folder / "store/data").iterdir():
            path.unlink()
    lab.coordinator("--store", lab.store)
    lab.operate("recover", "--accept-data-loss")
    hosts = lab.hosts(2, program=COUNTED, UNTIL=60)
    need(lambda: all(host.poll() == 0 for host in hosts), "the fork to finish", 120)
    lab.operate("export", "--out", str(lab.folder / "out.safetensors"))
    cursor = json.loads(read_export(lab.folder / "out.safetensors")[0]["cursor"])
    is_right = cursor.get("skipped") == [[200, 300], [400, 450]]
    expect(is_right, f"the fork has trained on skipped samples: its cursor is {cursor}")


main(scenario)
