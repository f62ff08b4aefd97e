"""One member has the only good copy of the state, and nobody is left to confirm its last result.
- Five hosts of six are lost inside `apply`, without a store, and a new host arrives. In another case the survivor is in `flush`.
- One of two members is lost inside `apply`, and the saved snapshot is damaged.
- A lone member's `apply` is not deterministic, so a joiner's replay differs.
- Two spares, or two joiners, have another `apply` than the member.

Today: the member keeps its state, and the job goes on, in the first two once an operator has accepted a state that nothing can check.
This scenario is here because the first drafts of the rules for hashing the state
broke it: they made such a member drop its state, or wait for a snapshot that nothing could prove.

Right: the job goes on, and no step is confirmed on a wrong state.

Control: the same.
"""

import time

from extras import errors, raise_flag
from harness import expect, kill, main, need, until

PROGRAM = {"program": "only_copy.py"}


def awaits_operator(lab):
    return "unverified" in (lab.status().get("waiting_for") or "")


def expect_progress(lab, member):
    lab.release([member])
    goal = lab.newest() + 10
    until(lambda: lab.newest([member]) >= goal or awaits_operator(lab), 45)
    if awaits_operator(lab):
        lab.operate("recover", "--accept-data-loss")
    went_on = until(lambda: lab.newest([member]) >= goal, 45)
    expect(went_on, f"the job stands at step {lab.newest()}: {errors(member)[-1:]}; {lab.status().get('waiting_for')}")
    expect(not any(receipt["wrong"] for receipt in lab.notes("receipts")), "a step was confirmed on a wrong state")


def hang_the_others_in_apply(lab, hosts, how_many):
    step = lab.advance(hosts, 30)
    time.sleep(1)
    for host in hosts[1:]:
        raise_flag(lab, f"slow.{host.name}")
    lab.hold(hosts, step + 1)
    need(lambda: len(lab.notes("slows")) >= how_many, "the others to apply")


def lose_five_of_six(lab, hung, **settings):
    lab.new_job()
    hosts = lab.hosts(6, MIB=32, **settings, **PROGRAM)
    hang_the_others_in_apply(lab, hosts, hung)
    kill(*hosts[1:])
    lab.host("new", MIB=32, **PROGRAM)
    expect_progress(lab, hosts[0])


def five_of_six_are_lost(lab):
    lose_five_of_six(lab, hung=5)


def the_survivor_is_in_flush(lab):
    lose_five_of_six(lab, hung=1, FLUSH=1, TIMEOUT=15)


def the_snapshot_is_damaged(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(2, **PROGRAM)
    hang_the_others_in_apply(lab, hosts, 1)
    files = [path for top in ("store", "h0") for path in (lab.folder / top).rglob("*") if path.is_file()]
    large = [path for path in files if path.stat().st_size > 400_000 and "record" not in str(path)]
    need(lambda: large, "a snapshot to damage", 0)
    for path in large:
        with path.open("r+b") as file:
            for offset in range(20_000, path.stat().st_size, 100_000):
                file.seek(offset)
                file.write(b"\x55" * 8)
    kill(hosts[1])
    expect_progress(lab, hosts[0])


def expect_a_sound_end(lab, member):
    lab.release([member])
    has_finished = until(member.ended, 60) and member.returncode == 0
    expect(has_finished, f"the member did not finish, and is at step {lab.newest()}: {errors(member)[-1:]}")
    expect(not any(receipt["wrong"] for receipt in lab.notes("receipts")), "a step was confirmed on a wrong state")


def apply_is_not_deterministic(lab):
    lab.new_job("--store", lab.store)
    member = lab.host("member", NOISY=1, UNTIL=200, **PROGRAM)
    lab.advance([member], 30)
    lab.await_workers([lab.host("joiner", NOISY=1, UNTIL=200, **PROGRAM)])
    expect_a_sound_end(lab, member)


def outnumber(lab, *flags):
    lab.new_job("--store", lab.store, *flags)
    member = lab.host("member", UNTIL=150, **PROGRAM)
    lab.hold([member], 0)
    lab.await_workers([member])
    time.sleep(1)
    lab.await_workers(lab.hosts(2, STALE=1, UNTIL=150, **PROGRAM))
    time.sleep(0.3)
    expect_a_sound_end(lab, member)


def stale_spares(lab):
    outnumber(lab, "--max-workers", 1)


def stale_joiners(lab):
    outnumber(lab)


main(five_of_six_are_lost, the_survivor_is_in_flush, the_snapshot_is_damaged, apply_is_not_deterministic, stale_spares, stale_joiners)
