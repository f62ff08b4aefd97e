"""A new job waits for `--min-workers`, with one worker of two. The operator gives up, with `instep stop`.

Today: the command says that the job is stopped, but the host stays. Its worker goes on waiting for the job's state,
now without a reason.

Right: `instep stop` ends every loop, and the hosts of a stopped job exit with 0 (D22, B8).

Cause: not traced.

Control: the job needs one worker, and has begun.
"""

from harness import CONTROL, expect, instep, main, need, until


def run(lab):
    host = lab.alone("host", "--min-workers", 1 if CONTROL else 2)
    need(lambda: lab.newest() if CONTROL else "waiting for workers" in host.log(), "the worker to join", 120)
    stop = instep("stop", "--dir", lab.folder / "host", seconds=90)
    need(lambda: stop.returncode == 0, f"the stop: {stop.stderr}", 0)
    expect(until(host.ended, 60), f"the host of a stopped job stays: {host.complaints()[-1:]}")
    expect(host.poll() == 0, f"the host exits with {host.poll()}")


main(run)
