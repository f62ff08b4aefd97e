"""Three hosts, no store, and the default `--copies 3`. `instep status` says how many lost disks the job survives on top
of a loss of power. Then there is a blackout, in which just so many are lost. The other cases have two and four hosts.

Today: status says "the loss of 2 disk(s) on top", but a job of three or four hosts survives one. For two hosts it says
one, and they survive none. The job waits for `instep recover --accept-data-loss`, and can't tell what that gives up.

Right: `survives` is true at every moment (D45). It describes for this moment what the table in docs/promises.md does
for a job at rest, so it names fewer than k disks, or the job goes on by itself.

Cause: `survives` in crates/protocol/src/coordinator/operator/explain.rs prints `copies - 1`, and leaves out
`fatal_losses` (coordinator/shared/quorum.rs), which is at most half of the hosts, rounded up.

Control: one disk fewer is lost.
"""

import re

from harness import CONTROL, kill, main, need


def play(lab, count):
    coordinator = lab.new_job()
    hosts = lab.hosts(count)
    lab.warm_up(hosts)
    statuses = []

    def has_all_copies():
        statuses.append(lab.status())
        return statuses[-1].get("copies") == min(count, 3)

    need(has_all_copies, "all copies")
    claim = statuses[-1]["survives"]
    number = re.search(r"loss of (\d+) disk", claim)
    lost = max(0, int(number[1]) - CONTROL) if number else 0
    kill(coordinator, *hosts)
    lab.lose(*(f"h{index}" for index in range(lost)))

    lab.coordinator()
    lab.hosts(count)
    lab.expect_progress(f"after the loss of {lost} of {count} disks, although it was to survive {claim!r}")


def three_hosts(lab):
    play(lab, 3)


def two_hosts(lab):
    play(lab, 2)


def four_hosts(lab):
    play(lab, 4)


main(three_hosts, two_hosts, four_hosts)
