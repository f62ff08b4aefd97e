"""A host's `--name` has a line break and a terminal's escape sequence, as a script makes it that takes the name from a
command with two lines of output. `--program-version` refuses such a text, and a tensor's name is quoted.

Right: the name is refused, or stays text. No line of the leader's log or of `instep status` begins inside it, and
neither has the escape character. Control: the name is plain."""

import sys

from harness import CONTROL, INSTEP, PROGRAMS, expect, instep, main, need

LINE = "ERROR a committed step is lost"


def scenario(lab):
    coordinator = lab.new_job("--store", lab.store)
    name = "h0" if CONTROL else f"h0\x1b[2J\n{LINE}"
    run = INSTEP, "run", "--workers", 1, "--join", lab.address, "--dir", lab.folder / "h0", "--name", name
    host = lab.spawn("h0", [*run, "--", sys.executable, PROGRAMS / "plain.py"])
    need(lambda: lab.newest() >= 5 or host.ended(), "five steps")
    expect(
        not host.ended() or (host.returncode and not CONTROL),
        f"the host exited with {host.returncode}: {host.complaints()[-1:]}",
    )
    texts = {"the leader's log": coordinator.log(), "`instep status`": instep("status", "--join", lab.address).stdout}
    forged = [place for place, text in texts.items() if f"\n{LINE}" in text or "\x1b[2J" in text]
    expect(not forged, f"the name put a line of its own, or an escape sequence, into {' and '.join(forged)}")


main(scenario)
