"""The operator stops a job, so as to change its store at rest, and then runs `instep store` to or from `--none`.

Today: the command is "waiting for the leader" until its timeout, although the leader answers, and `status` says that
the job waits for nothing. Neither says that members must be running.

Right: the command succeeds, or it says what it lacks (D47).

Cause: `handle_decision` (operator/decisions.rs) falls back on "the leader", since `holdup` has no reason for a job
that has ended.

Control: the job is not stopped.
"""

from lib_1501 import COUNTED

from harness import CONTROL, expect, instep, main, need


def move(lab, flags, target):
    lab.new_job(*flags)
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 10 for host in hosts), "both hosts to train")
    if not CONTROL:
        lab.operate("stop")
        need(lambda: all(host.ended() for host in hosts), "the hosts to exit", 120)
    answer = instep("store", "--join", lab.address, target, "--timeout", 30, seconds=90)
    names_reason = any(word in answer.stderr for word in ("host", "member", "worker", "stopped"))
    expect(answer.returncode == 0 or names_reason, f"the command doesn't say what it lacks: {answer.stderr}")


def to_none(lab):
    move(lab, ["--store", lab.store], "--none")


def from_none(lab):
    move(lab, [], lab.store)


main(to_none, from_none)
