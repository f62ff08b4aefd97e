"""A fleet with a store gives `--disk` a size that suits a cache. The operator runs `instep store --none`.

The disks hold the copy, but are below the least size for a job without a store. Right: the job trains on, in its
store if the disks won't do. A host that takes one of the last copies away prints `keep this disk` (fleet.md). In the
control, the disks are large enough.
"""

from harness import CONTROL, expect, instep, main, until


def move(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(3, "--disk", "200MB" if CONTROL else "12MB", FROZEN=4_000_000)
    lab.warm_up(hosts)
    answer = instep("store", "--join", lab.address, "--none", "--timeout", 10)
    until(lambda: all(host.ended() for host in hosts), 3)
    gone = [host for host in hosts if host.ended()]
    if gone:
        status = lab.status()
        expect(
            False,
            f"the job has left its store for {status.get('store') or 'none'}, the command exited with "
            f"{answer.returncode}, and the hosts with {[host.poll() for host in hosts]}, of which "
            f"{sum('keep this disk' in host.log() for host in gone)} printed `keep this disk`: {gone[0].log()[-200:]}",
        )
    lab.expect_progress("after the command", 20)


main(move)
