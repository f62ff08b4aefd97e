"""A job is stopped, its machines are released, and it is moved from one store to another. The coordinator is killed
just after it has closed the old store, and is started again with the new one. The command is repeated.

Today: the command times out, and a new host makes no step. The leader waits for "2 more of the last 2 hosts, with their
disks", which left with exit code 0, until the operator accepts a loss of data.

Right: a move may be interrupted and repeated (D61), one between stores needs no host (D155), and coordinators may be
restarted freely (D83).

Cause: the closing record is in the old store and the ledger, and the new store gets its first record only with the next
fence. A leader that starts in between takes that for a store which has lost its newest record, and so asks for the
hosts' quorum (`check_quorum` in crates/protocol/src/coordinator/recovery/checks.rs).

Control: the coordinator is killed once the command has ended.
"""

from lib_1501 import COUNTED

from harness import CONTROL, INSTEP, expect, instep, kill, main, need, until


def scenario(lab):
    coordinator = lab.new_job("--store", lab.store, "--min-workers", 2)
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: lab.newest() > 20, "step 20")
    lab.operate("stop")
    need(lambda: all(host.poll() == 0 for host in hosts), "the hosts to exit with 0")
    lab.lose("h0", "h1")
    last = lab.newest()

    new_store = f"file://{lab.folder}/new?delay_ms=500"
    move = lab.spawn("move", [INSTEP, "store", "--join", lab.address, new_store])
    need(lambda: "has changed its store" in coordinator.log(), "the old store to be closed")
    until(move.ended, 30 if CONTROL else 0.2)
    kill(coordinator, move)

    lab.coordinator("--store", new_store)
    again = instep("store", "--join", lab.address, new_store, "--timeout", 15)
    lab.operate("resume")
    lab.host("successor", program=COUNTED)
    goes_on = until(lambda: lab.newest() > last, 15)
    expect(goes_on, f"the job stands still after the move, and waits for {lab.status().get('waiting_for')}")
    expect(again.returncode == 0, f"the repeated move fails: {again.stderr[-400:]}")


main(scenario)
