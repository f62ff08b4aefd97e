"""A fleet with a store loses its hosts after 50 steps. A script then ends the job and takes its model: `instep stop && instep export`.

Today: both exit with 0, with a warning each, and the file has the untrained state of step 0. The export's hint says to use `instep stop`.

Right: an ended job without a snapshot of its last step is exported only with `--allow-older` (D160), since a script would take the older model for the
final one.

Cause: `ask_leader` (crates/cli/src/saved_data/mod.rs) never sets `ended_at`. `look_at` takes it from the commit record, and `JobState::unsaved_end`
puts no end there while a step is agreed and not committed, as a kill usually leaves one.

Control: the hosts are still there at the stop.
"""

import time

from harness import CONTROL, expect, instep, kill, main, need
from lib_1501 import COUNTED, read_export


def scenario(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(2, program=COUNTED, SIZE=100_000)
    need(lambda: lab.newest() > 50, "50 steps")
    if not CONTROL:
        kill(*hosts)
    time.sleep(3)
    lab.operate("stop")
    time.sleep(3)
    out, older = lab.folder / "final.safetensors", {}
    for flag, source in ("--join", lab.address), ("--store", lab.store):
        has_succeeded = instep("export", flag, source, "--out", out).returncode == 0
        if has_succeeded and (step := int(read_export(out)[1][0])) < lab.newest():
            older[flag] = step
    expect(
        not older,
        f"the job was stopped at step {lab.newest()}, and export exits with 0 after writing an older step: {older}",
    )


main(scenario)
