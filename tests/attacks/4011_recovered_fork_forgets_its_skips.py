"""A fork skips the samples 200 to 299. Its store loses the snapshot, so the operator accepts that it goes back to the
very beginning.

Today: the fork then trains on those samples, and `instep recover` has said nothing of that.

Right: a fork never deals a skipped position (D109).

Cause: the skips are applied only to the cursor of the fork's first snapshot. A job that begins again gets a new cursor,
although its commit record still has them in `origin`.

Control: the store loses nothing.
"""

import json

from lib_1501 import COUNTED, keep_dry_runs_in, read_export

from harness import CONTROL, expect, instep, main, need


def scenario(lab):
    keep_dry_runs_in(lab)
    run = lab.alone("run", program=COUNTED, UNTIL=20)
    need(lambda: run.poll() == 0, "the old job")
    fork = "fork", "--from", lab.folder / "run", "--step", 20, "--skip-samples", "200:300", "--store", lab.store
    need(lambda: not instep(*fork).returncode, "the fork")
    if not CONTROL:
        for path in (lab.folder / "store/data").iterdir():
            path.unlink()
    lab.coordinator("--store", lab.store)
    lab.operate("recover", "--accept-data-loss")
    hosts = lab.hosts(2, program=COUNTED, UNTIL=50)
    need(lambda: all(host.poll() == 0 for host in hosts), "the fork to finish", 120)
    lab.operate("export", "--out", str(lab.folder / "out.safetensors"))
    cursor = json.loads(read_export(lab.folder / "out.safetensors")[0]["cursor"])
    expect(cursor.get("skipped") == [[200, 300]], f"the fork has trained on skipped samples: its cursor is {cursor}")


main(scenario)
