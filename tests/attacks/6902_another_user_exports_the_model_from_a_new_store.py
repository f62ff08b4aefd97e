"""A job with a token and `--http` runs under the usual umask of 022. instep itself creates its `file://` store and the
coordinator's `--dir`, in a folder that all may enter. Another user of the machine, who lacks the token and the page's
key, runs `instep export --store`, and opens the log of the loss. There is no fault. It needs root.

Right: only holders of the token can read the job (D67), and "new data directories are closed to other users"
(CHANGELOG.md). 1901 demands that of a host's `--dir`. Control: the umask is 077."""

import os
import shutil
import subprocess

from harness import CONTROL, INSTEP, expect, free_address, instep, main, need

STRANGER = 54321


def another_user(lab):
    need(lambda: os.geteuid() == 0, "root", 0)
    token, theirs = lab.folder / "token", lab.folder / "theirs"
    token.touch(0o600)
    token.write_text(os.urandom(24).hex())
    lab.security = ["--token-file", token]
    lab.folder.chmod(0o755)
    theirs.mkdir()
    os.chown(theirs, STRANGER, STRANGER)
    program = shutil.copy(INSTEP, theirs)

    def may(*words):
        who = {"user": STRANGER, "group": STRANGER, "extra_groups": []}
        return subprocess.run(words, cwd=theirs, env={}, capture_output=True, timeout=60, **who).returncode == 0

    need(lambda: may(program, "--version"), "the other user to run instep", 0)
    os.umask(0o077 if CONTROL else 0o022)
    lab.new_job("--store", lab.store, "--http", free_address())
    lab.advance(lab.hosts(1, EXTRA="loss"), 10)
    export = "export", "--store", lab.store, "--allow-older", "--out"
    need(lambda: instep(*export, lab.folder / "own.safetensors").returncode == 0, "the owner's export")
    need(lambda: any((lab.folder / "coordinator").rglob("scalars-*.jsonl")), "the log of the loss")

    leaks = ["exported the job's state from its store"] * may(program, *export, "state.safetensors")
    logs = (lab.folder / "coordinator").rglob("scalars-*.jsonl")
    leaks += ["read the log of the loss"] * any(may(shutil.which("cat"), log) for log in logs)
    expect(not leaks, f"a user without the token {', and '.join(leaks)}")


main(another_user)
