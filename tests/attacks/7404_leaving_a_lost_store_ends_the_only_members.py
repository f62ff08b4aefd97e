"""The store is lost while three members run, whose `--disk` is a small cache. The operator leaves it for none, as the
job's message suggests: `instep store --none --dry-run`, and then `--accept-data-loss`.

Right: that loses nothing while members are running (recovery.md). The command may be refused, and another store must
then do. If hosts exit, they are started again on the same disks with more room. In the control, the disks are large
enough.
"""

from harness import CONTROL, Wrong, instep, main, need

SETTINGS = {"FROZEN": 4_000_000}


def leave(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(3, "--disk", "200MB" if CONTROL else "3MB", **SETTINGS)
    lab.warm_up(hosts, 40)
    (lab.folder / "store").rename(lab.folder / "gone")
    lab.lose("gone")
    need(lambda: "store" in (lab.status().get("waiting_for") or ""), "the job to miss its store")

    command = "store", "--join", lab.address, "--timeout", 15
    forecast = instep(*command, "--none", "--dry-run").stdout.split("\n")[0]
    if instep(*command, "--none", "--accept-data-loss").returncode and not any(host.ended() for host in hosts):
        lab.operate("store", f"file://{lab.folder}/another", "--accept-data-loss")
    gone = [host for host in hosts if host.ended()]
    last_words = gone[0].log().split("error: ")[-1] if gone else ""
    for host in gone:
        lab.host(host.name, "--disk", "200MB", **SETTINGS)
    if not lab.goes_on(15):
        offer = instep("recover", "--join", lab.address).stdout.split("\n")[0]
        raise Wrong(
            f"the dry run said: {forecast} Then {len(gone)} hosts exited: {last_words} "
            f"They are back with their disks, and `instep recover` says: {offer}"
        )


main(leave)
