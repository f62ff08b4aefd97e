"""What 7201 and 7202 share: six hosts, of which two have an earlier program that differs in one small array."""

from harness import CONTROL, need

HOSTS, FIRST_DECAY = 6, 10
# Shares rotate. After this step, ranks 0 and 3 are the two that hash the state's last third.
TURN = 22


def start(lab, last_step):
    return lab.hosts(HOSTS, program="p7201_decays_a_bias.py", UNTIL=last_step)


def begin(lab, last_step):
    """Returns the hosts, held after step 5, and the stale ones' names. Ranks are drawn, so those are chosen late."""
    lab.new_job("--store", lab.store, "--save", "log", "--min-workers", HOSTS, "--patience", 30)
    hosts = start(lab, last_step)
    lab.hold(hosts, 5)
    need(lambda: all(lab.newest([host]) == 5 for host in hosts), "step 5")
    lab.operate("resize", "--min-workers", "1")
    ranks = (0, 1) if CONTROL else (0, HOSTS // 2)
    stale = [note["host"] for note in lab.notes("receipts") if note["step"] == 5 and note["rank"] in ranks]
    for name in stale:
        (lab.folder / f"stale.{name}").touch()
    return hosts, stale


def right_bias(step):
    return 0.99 ** (step - FIRST_DECAY + 1)
