"""A start script runs the same `instep fork` before each start of the fork, which trains on. The fork's store is lost
while its members run, and the operator gives it another with `--accept-data-loss`. No step is lost.

Today: from then on the fork command fails, with "has since given up steps" and "fork into an empty place". Under 0.2.0
it says that the place has this fork already.

Right: `instep fork` may be repeated, and what worked under 0.2.0 still does (D109, D126).

Cause: `check_same_history` (cli/src/fork/mod.rs) takes any `last_loss` for a job that may have begun again.

Control: the old store is still there.
"""

from lib_1501 import COUNTED, keep_dry_runs_in

from harness import CONTROL, expect, instep, kill, main, need, pause, wake


def scenario(lab):
    keep_dry_runs_in(lab)
    run = lab.alone("run", program=COUNTED, UNTIL=20)
    need(lambda: run.poll() == 0, "the old job", 120)
    fork = "fork", "--from", lab.folder / "run", "--step", 20, "--store"
    need(lambda: not instep(*fork, lab.store).returncode, "the fork")
    coordinator = lab.coordinator("--store", lab.store)
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 30 for host in hosts), "the fork to train", 120)
    if not CONTROL:
        pause(coordinator, *hosts)
        (lab.folder / "store").rename(lab.folder / "lost")
        (lab.folder / "store").write_text("")
        wake(coordinator, *hosts)
    new = f"file://{lab.folder}/new"
    moved = instep("store", "--join", lab.address, new, "--accept-data-loss", seconds=120)
    need(lambda: not moved.returncode, f"the move: {moved.stderr}", 0)
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit", 120)
    kill(coordinator)
    again = instep(*fork, new)
    expect(not again.returncode, f"the move said {moved.stdout!r}, and the fork command says: {again.stderr}")


main(scenario)
