"""Runs a program as groups on one machine, and compares the job's export with one plain process."""

import subprocess
import sys

from safetensors.numpy import load_file

from harness import ENVIRONMENT, PROGRAMS, NotSetUp, Wrong, expect, instep, until

_REFUSALS = "UsageError: ", "UnsupportedType: ", "StateMismatch: "


def start(lab, program, *flags, workers=1, processes=2, **settings):
    flags += "--processes", processes, "--min-workers", workers, "--restarts", 0
    return lab.alone("job", *flags, workers=workers, program=program, GLOO_SOCKET_IFNAME="lo", **settings)


def run(lab, program, **options):
    host = start(lab, program, **options)
    expect(until(host.ended, 80), "the job did not end in 80 s")
    return host


def error_of(host):
    lines = [line for line in host.log().splitlines() if any(word in line for word in _REFUSALS)]
    return lines[0].partition("_errors.")[2] if lines else ""


def was_refused(lab, host):
    """Whether the program got one of instep's errors before any receipt."""
    return host.returncode != 0 and bool(error_of(host)) and not lab.notes("receipts")


def need_success(host):
    if host.returncode:
        raise NotSetUp(f"the job exited with {host.returncode}: {error_of(host) or host.log()[-300:]}")


def expect_plain_model(lab, program, situation, **settings):
    exported = lab.folder / "exported.safetensors"
    if (answer := instep("export", "--dir", lab.folder / "job", "--all", "--out", exported)).returncode:
        raise Wrong(f"the job can't be exported: {answer.stderr}")
    expect_plain_tensors(lab, exported, program, situation, **settings)


def expect_plain_tensors(lab, file, program, situation, **settings):
    plain = lab.folder / "plain.safetensors"
    environment = ENVIRONMENT | {key: str(value) for key, value in settings.items()} | {"PLAIN": str(plain)}
    if subprocess.run([sys.executable, PROGRAMS / program], env=environment, timeout=80).returncode:
        raise NotSetUp("the plain process has failed")
    ours, theirs = load_file(file), load_file(plain)
    error, name = max((abs(ours[name] - theirs[name]).max(), name) for name in theirs)
    expect(error < 1e-9, f"{situation}, the job exited with 0, and {name} is {error:.3f} from a plain process's")
