"""What 6904 to 6906 share: a change of the state outside `apply`, and then a blackout."""

from harness import CONTROL, NotSetUp, expect, kill, need, until

HOSTS, LAST_STEP = 2, 40


def change_and_blackout(lab, kind, change, where, meanwhile=lambda coordinator, hosts: None):
    """The change must be refused before a later step has a receipt, or else all receipts must outlast a blackout."""

    def start():
        settings = {"KIND": kind, "CHANGE": change, "WHERE": "apply" if CONTROL else where, "UNTIL": LAST_STEP}
        return lab.hosts(HOSTS, program="p6904_changes_late.py", **settings)

    coordinator = lab.new_job("--store", lab.store, "--save", "log", "--min-workers", HOSTS, "--patience", 60)
    hosts = start()
    if not CONTROL:
        meanwhile(coordinator, hosts)
    need(lambda: lab.newest() >= 20 or all(host.ended() for host in hosts), "step 20", 90)
    if not lab.notes("changes"):
        raise NotSetUp("the program did not get as far as its change")
    if any("UsageError" in host.log() for host in hosts):
        expect(not CONTROL, "a change in `apply` was refused")
        changed = lab.notes("changes")[-1]["at"]
        last = max(note["step"] for note in lab.notes("steps") if note["at"] < changed)
        return expect(
            lab.newest() <= last,
            f"the change in step {last} gave an error only after step {lab.newest()} had a receipt",
        )
    kill(*hosts)
    confirmed = lab.newest()
    hosts = start()
    until(lambda: all(host.ended() for host in hosts), 80)
    expect(
        [end["outcome"] for end in lab.notes("ends")] == ["finished"] * HOSTS,
        f"the change gave no error, and steps up to {confirmed} got receipts. After a blackout the hosts exit with "
        f"{[host.poll() for host in hosts]}, and the job waits for {lab.status().get('waiting_for')}",
    )
