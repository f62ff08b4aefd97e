"""A wrapper starts each process of a group as a container does: in a user namespace, or with fewer capabilities.

They have the host's user, its whole environment and its process namespace, which is all that the manual asks for.

Right: the job finishes, as under 0.3.0 (D126). The control's wrapper is `env`.
"""

import subprocess
import sys

from harness import CONTROL, INSTEP, PROGRAMS, NotSetUp, expect, main, need
from lib_1401 import errors_of


def train(lab, *wrapper):
    if subprocess.run([*wrapper, "true"]).returncode:
        raise NotSetUp(f"{wrapper[0]} doesn't work here")
    flags = "--workers", 1, "--processes", 2, "--restarts", 0, "--dir", lab.folder / "host"
    program = *(["env"] if CONTROL else wrapper), sys.executable, PROGRAMS / "p7802_group.py"
    host = lab.spawn("host", [INSTEP, "run", *flags, "--", *program])
    need(host.ended, "the run to end", 120)
    expect(host.poll() == 0 and lab.newest() == 5, f"the host exited with {host.poll()}: {errors_of(host)[:1]}")


def user_namespace(lab):
    train(lab, "unshare", "--user", "--map-current-user")


def fewer_capabilities(lab):
    train(lab, "setpriv", "--bounding-set", "-sys_ptrace,-sys_admin")


main(user_namespace, fewer_capabilities)
