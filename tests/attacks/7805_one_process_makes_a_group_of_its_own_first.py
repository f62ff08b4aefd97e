"""A group's wrapper has process 0 run a script first, with `WORLD_SIZE=1`. That script makes a process group of one.

Right: the job finishes, as under 0.3.0 (D126). The control's script makes no process group.
"""

import sys

from harness import CONTROL, INSTEP, PROGRAMS, expect, main, until

WRAPPER = 'if [ "$RANK" = 0 ]; then WORLD_SIZE=1 "$0" -c "$1"; fi; exec "$0" "$2"'


def run(lab):
    script = "import torch" + ("" if CONTROL else "; torch.distributed.init_process_group('gloo')")
    flags = "--workers", 1, "--processes", 2, "--restarts", 0, "--dir", lab.folder / "host"
    program = "sh", "-c", WRAPPER, sys.executable, script, PROGRAMS / "p7802_group.py"
    host = lab.spawn("host", [INSTEP, "run", *flags, "--", *program])
    until(host.ended, 30)
    expect(host.poll() == 0, f"after 30 s the host has the exit code {host.poll()}, and {lab.newest()} steps")


main(run)
