"""`instep drill` rehearses the user's own program, with "its own coordinators, etcd, token and store". Its S3 server
asks for no keys, and the bucket's random name is on a coordinator's command line, which `ps` shows to all. Another user
of the machine gives that URL to `instep export --store`. There is no fault. It needs root.

Right: only holders of the token can read the job (D67), so that user gets no model. Control: that user looks at no
command line."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, INSTEP, PROGRAMS, expect, main, need, until

STRANGER = 54321
WORKLOAD = "duration_s = 20\n[fleet]\nhosts = 2\nworkers_per_host = 1\ncoordinators = 1\nstore = true\n"
KEYS = {"AWS_ACCESS_KEY_ID": "none", "AWS_SECRET_ACCESS_KEY": "none", "AWS_EC2_METADATA_DISABLED": "true"}


def another_user(lab):
    need(lambda: os.geteuid() == 0, "root", 0)
    theirs = lab.folder / "theirs"
    lab.folder.chmod(0o755)
    theirs.mkdir()
    os.chown(theirs, STRANGER, STRANGER)
    program = shutil.copy(INSTEP, theirs)

    def as_stranger(*words):
        who = {"user": STRANGER, "group": STRANGER, "extra_groups": []}
        return subprocess.run(words, cwd=theirs, env=KEYS, capture_output=True, text=True, timeout=60, **who)

    need(lambda: as_stranger(program, "--version").returncode == 0, "the other user to run instep", 0)
    (lab.folder / "small.toml").write_text(WORKLOAD)
    command = INSTEP, "drill", "small.toml", "--quiet", "--", sys.executable, PROGRAMS / "plain.py"
    drill = lab.spawn("drill", command, **KEYS)
    try:
        need(lambda: lab.newest() >= 20, "20 steps of the drill")
        tasks = Path(f"/proc/{drill.pid}/task").glob("*/children")
        children = [pid for task in tasks for pid in task.read_text().split()]
        lines = [as_stranger(shutil.which("cat"), f"/proc/{pid}/cmdline").stdout for pid in children if not CONTROL]
        words = [word for line in lines for word in line.split("\0")]
        urls = {word for word in words if word.startswith("s3://") and "=http://127." in word}
        export = program, "export", "--allow-older", "--out", "state.safetensors", "--store"
        has_model = any(as_stranger(*export, url).returncode == 0 for url in urls)
    finally:
        drill.terminate()
        until(drill.ended, 30)
    expect(not has_model, "a user without the token exported the state of the program that a drill was rehearsing")


main(another_user)
