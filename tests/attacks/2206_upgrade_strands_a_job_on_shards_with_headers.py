"""A job of 0.2.0 reads a shard of llm.c with `from_tokens`, and is stopped in good order. The operator upgrades instep and starts it again. There is no fault.
INSTEP_LAST_RELEASE names a built checkout of 0.2.0.

Today: the file is refused for its header, with the hint to remove its first 1,024 bytes. Once that is done, the job refuses the data set, whose size and
order have changed. So the job can't go on with either file, and the original has been altered.

Right: a job that 0.2.0 saved goes on (D125, D126), as it is or by the hint, with the same item at each position (D116).

Cause: `_map_tokens` (python/instep/data/_sources.py) now refuses such a file, and offers no way to read it as before.

Control: the shard has no header.
"""

import os
from collections import Counter
from pathlib import Path

import numpy as np

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need

PROGRAM = "p1806_files.py"
TOKENS = (np.arange(4000 * 32) % 50_000).astype("<u2")


def scenario(lab):
    released = Path(os.environ.get("INSTEP_LAST_RELEASE", "")) / ".venv/bin"
    if "INSTEP_LAST_RELEASE" not in os.environ or not (released / "instep").exists():
        raise NotSetUp("INSTEP_LAST_RELEASE must name a built checkout of 0.2.0")
    shard, header = lab.folder / "train_000001.bin", np.zeros(256, "<i4")
    header[:3] = 20240520, 1, TOKENS.size
    shard.write_bytes((b"" if CONTROL else header.tobytes()) + TOKENS.tobytes())
    settings = {"FORMAT": "tokens", "FILES": shard, "LENGTH": 32, "DTYPE": "uint16"}

    def resume():
        machine = lab.alone("machine", "--restarts", 0, program=PROGRAM, **settings)
        need(machine.ended, "the run to end", 180)
        return machine

    flags = "--workers", 1, "--dir", lab.folder / "machine"
    old = lab.spawn(
        "old", [released / "instep", "run", *flags, "--", released / "python", PROGRAMS / PROGRAM], **settings
    )
    need(lambda: len(lab.notes("items")) > 20, "20 steps", 180)
    old.terminate()
    need(lambda: old.poll() == 0 and len(lab.notes("items")) < 500, "a stop before the end")

    last = first = resume()
    if "leave it alone and pass as_is=True" in first.log():
        settings["AS_IS"] = 1
        last = resume()
    errors = [line for run in (first, last) for line in run.log().splitlines() if line.startswith("instep.")]
    expect(last.poll() == 0, f"the job can't go on after the upgrade: {list(dict.fromkeys(errors))}")
    rows = {step["step"]: step["items"] for step in lab.notes("items")}
    firsts = Counter(row[0] for step in rows.values() for row in step)
    tokens = np.fromfile(shard, "<u2")
    expect(not firsts - Counter(tokens[::32].tolist()), "rows were trained twice")


main(scenario)
