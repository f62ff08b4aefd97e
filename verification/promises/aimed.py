"""Jobs that aim their faults at a path itself, which a campaign hits only by chance: a delegate, a zone, one lane.

As in paths.py, a job counts only if its record has a sign of each path in its `takes`.
"""

import contextlib
import json
import os
import subprocess
import time
from functools import partial
from pathlib import Path
from time import monotonic as now

import paths
from faults import PATIENCE_S
from fleet import INSTEP, back_up, change_disks, shell, start, until
from jobs import not_again, unless_control

LOST_DELEGATE, LONE_RELEASE = "a fault of a delegate", "a released step that only some hosts have heard of"


def stayed(job, hosts, since):
    """Whether the workers of these hosts are in every epoch that has begun since then."""
    workers = {event["worker"] for host in hosts for event in job.newest("joined", hosts=[host])[-job.each :]}
    return all(workers <= set(event["members"]) for event in job.every("members", since))


# Delegates and zones


def groups(job):
    """Waits until every host has a delegate, and maps each delegate to the other hosts of its group."""
    found = {}

    def are_formed():
        delegates = {host["name"]: host.get("delegate") for host in job.status().get("hosts", ())}
        found.clear()
        for host in job.hosts:
            if group := [other for other in job.others(host) if delegates.get(other.name) == host.name]:
                found[host] = group
        return found and all(delegates.get(host.name) for host in job.hosts)

    # A host whose sessions keep failing waits up to 64 s for the next, so a group that lacks it will do.
    if not until(are_formed, 5):
        job.need(lambda: are_formed() or found, "a delegate with a group")
    return found


def delegates_are_lost(job):
    """A delegate suffers each kind of fault. The others must stay members, unless their own links are cut."""
    job.begin()
    faults = [
        lambda host, group: job.killed([host], "empty"),
        lambda host, group: job.paused([host]),
        lambda host, group: job.parted([host]),
        lambda host, group: job.parted([host], job.coordinators),
        lambda host, group: job.parted([host], job.coordinators, drop="large"),
        lambda host, group: job.leaving(host, "notice", "D56"),
        lambda host, group: job.parted([host], group),
    ]
    for make_fault in job.chance.sample(faults, len(faults)):
        host, group = job.chance.choice(list(groups(job).items()))
        since = now()
        with unless_control(job, make_fault(host, group)) as text:
            job.note("path", name=LOST_DELEGATE)
            time.sleep(5)
            job.expect("D98 B8", job.steps_come(count=20), f"no steps during {text}, a delegate")
        job.is_whole("D98", text)
        others = [other for other in job.hosts if other not in job.victims]
        job.expect("D98", stayed(job, others, since), f"a healthy host was removed for {text}, the delegate of {group}")
        job.note("survivable", since=since, until=now(), text=text, victims=[node.name for node in job.victims])
    for hit in job.killed, job.paused:
        job.one_fault("D98 D30", lambda hit=hit: hit([*groups(job), job.leader()]))
    job.end()


def zones_are_lost(job):
    """Counts the bytes between three zones, and then loses a whole zone in each way."""
    zones = [job.hosts[first::3] for first in range(3)]
    pairs = ", ".join(f"{a.ip} . {b.ip}" for zone in zones for a in zone for b in job.hosts if b not in zone)
    rule = f"type filter hook forward priority 1; ip saddr . ip daddr {{ {pairs} }} counter name bytes_"
    shell("nft -f -", f"table bridge zones {{ counter bytes_ {{}}; chain forward {{ {rule}; }}; }}")

    def crossed():
        return json.loads(subprocess.check_output("nft -j list counters".split()))["nftables"][-1]["counter"]["bytes"]

    def gradients_that_cross():
        step, before = job.step("apply"), crossed()
        job.steps_come(count=40)
        return (crossed() - before) / max(1, job.step("apply") - step) / (job.settings["sent"] * 4)

    job.begin()
    for hit in job.killed, job.paused, job.parted:
        job.one_fault("D95 D28", lambda hit=hit: unless_control(job, hit(job.chance.choice(zones))))
    job.one_fault("D95 D29", lambda: unless_control(job, job.parted(*job.chance.sample(zones, 2))))
    job.order()
    job.is_whole("D95", "the zones' faults")
    # The partial sums of int32 are twice as wide, which makes it six times. Without zones it would be twelve.
    times = min(gradients_that_cross() for _ in range(3))
    job.expect("D112", times < 6.5, f"{times:.1f} times the gradients cross between three zones in a step")
    job.end()


# Lanes


def some_connections_are_cut(job):
    """A quarter of the connections to a host drop every packet, as when one of a switch's equal paths fails."""
    job.begin(awkward=True)
    for host in job.hosts[:3]:
        names = [path.read_text() for path in Path(f"/proc/{host.process.pid}/task").glob("*/comm") if path.exists()]
        if names.count("instep-lane\n") > 1:
            job.note("path", name=paths.LANES)
        peers = job.chance.choice([job.others(host), job.others(host)[:1]])
        job.one_fault("D107 D29", lambda: unless_control(job, job.parted([host], peers, drop="some")))
    job.end()


# Early release


def is_ahead(job, hosts, seconds=0):
    """Whether one of these hosts has applied a step that no other host has. It looks often, since relays soon tell."""
    deadline, names = now() + seconds, {host.name for host in hosts}
    while True:
        applies = job.newest("apply")
        step = max(event["step"] for event in applies)
        found = all(event["by"].split(".")[0] in names for event in applies if event["step"] == step)
        if found or now() > deadline:
            return found
        time.sleep(0.003)


@contextlib.contextmanager
def released_only_to(job, told, leader):
    """Holds a step's sums back until only the votes are left, and then cuts the leader from etcd and the other hosts."""
    job.need(lambda: job.steps_come(count=10), "steps")
    rest = [host for host in job.hosts if host not in told]
    held_back = [(host, other) for host in told for other in rest]
    job.cut(held_back, +1, "large")
    time.sleep(0.12)
    with job.parted([leader], job.etcd + rest, "outgoing"):
        job.cut(held_back, -1, "large")
        is_ahead(job, told, 0.5)
        yield


def released_to_some(job):
    """The leader reaches neither etcd nor some hosts as it releases a step. Then it is lost, and hosts with it."""
    job.begin()
    pick = job.chance.choice
    for turn in range(20):
        if turn >= 8 and job.every("path"):
            break
        leader, told = job.leader(), job.chance.sample(job.hosts, pick([1, 1, 2]))
        rest = [host for host in job.hosts if host not in told]
        with released_only_to(job, told, leader):
            loss = pick([job.killed, job.paused])([leader])
            texts = [loss.__enter__()]
            time.sleep(0.1)
            if is_ahead(job, told):
                job.note("path", name=LONE_RELEASE)
            faults = [pick([job.paused(told), job.parted(told, way="both ways"), job.killed(told), None])]
            faults += [pick([job.killed(rest, "empty"), job.killed(rest), None])]
            absence, restart = (fault if fault and not job.control else contextlib.nullcontext("") for fault in faults)
            with absence as away:
                with restart as restarted:
                    texts += [away, restarted]
                time.sleep(pick([1, 3, 8]))
                if job.chance.random() < 0.3:
                    with job.killed([node for node in job.coordinators if node is not leader]) as text:
                        texts.append(text)
                    time.sleep(3)
        loss.__exit__(None, None, None)
        job.is_whole("D101", f"a release to {told}, and {' + '.join(filter(None, texts))}")
    job.end()


def only_state_is_ahead(job, ledger):
    """The one host that has heard of a step misses the takeover. The others lose their disks, and the store its data."""
    job.begin()
    back_up(job.etcd)
    for _ in range(10):
        told = [job.chance.choice(job.hosts)]
        with released_only_to(job, told, job.leader()):
            job.lose(job.coordinators + job.etcd)
        time.sleep(0.2)
        if is_ahead(job, told):
            job.note("path", name=LONE_RELEASE)
            break
        start(job.nodes)
        job.is_whole("D101", "a restart of the control machines")
    with unless_control(job, job.paused(told)):
        with job.killed(job.others(*told) + job.coordinators + job.etcd, "empty", job.others(*told)):
            job.spoil_store()
            change_disks(job.etcd, ledger)
        time.sleep(15)
    # Nothing can check a sole survivor's state. The record accepts no loss, so the command may cost no committed step.
    if not job.steps_come(10) and until(lambda: "instep recover" in job.reason(), 20):
        offer = job.instep("recover --timeout 20")
        said = offer.stdout + offer.stderr
        job.expect("D101", "unverified" in said, f"the job waits, and `instep recover` says: {said.strip()}", fatal=True)
        job.instep("recover --accept-data-loss --timeout 20")
    job.is_whole("D101 D41", f"the return of the only state, to a ledger that is {ledger}")
    job.await_protection()
    job.end()


# A stop


def late_write_after_a_stop(job):
    """A stopped job is resumed. The old leader's last write reaches etcd after the new ones have first read it."""
    job.begin()
    for _ in range(5):
        job.expect("D55", job.insist("stop"), "instep stop fails, with no fault", fatal=True)
        job.await_exit("D55", job.hosts, "instep stop")
        leader, rate = job.leader(), "1gbit" if job.control else "8kbit"
        shell(f"{leader.enter} tc qdisc add dev eth0 root tbf rate {rate} burst 1600 latency 3s")
        time.sleep(job.chance.uniform(0.4, 0.7))
        with job.killed(job.coordinators) as text:
            since = now()
        time.sleep(2)
        shell(f"{leader.enter} tc qdisc del dev eth0 root")
        job.expect("D55", job.insist("resume"), "instep resume fails, with no fault", fatal=True)
        start(job.hosts)
        until(lambda since=since: job.newest("receipt", since) or job.newest("done", since), PATIENCE_S)
        job.expect("D55 D83", job.newest("receipt", since), f"the job stays stopped after {text}", fatal=True)
        job.is_whole("D55", text)
    job.end()


# The upgrade


def mixed_releases(job):
    """One host is left on 759261fb in an upgrade. It takes no step, and the job goes on once it is upgraded too."""
    released, program = Path(os.environ["INSTEP_RELEASED"], ".venv/bin"), job.program
    late, *others = job.hosts
    job.binary, job.settings["released"] = str(released / "instep"), True
    job.program = f"{released / 'python'} {program.split()[1]}"
    job.begin(awkward=True)
    job.await_protection()
    back_up([late])
    job.lose(others + job.coordinators + [late] * job.control)
    time.sleep(1)
    since, saved = now(), job.step()
    job.binary, job.program, job.settings["released"] = INSTEP, program, False
    start(job.coordinators + others)
    time.sleep(8)
    job.expect("D113 D86", not job.newest("apply", since, [late]), "a host of 759261fb took a step under this leader")
    with job.killed([late]):
        pass
    job.is_whole("D113 D100", "the last host's upgrade")
    not_again(job, "D100 B3", saved, since, "after the upgrade")
    job.note("path", name=paths.MIGRATION)
    job.one_fault("D100 B18", lambda: job.killed(job.nodes, "old", [late]), goes_on=False)
    job.end()


def plan():
    zones = [f"--zone {zone}" for zone in "abc"]
    wide = dict(standbys=True, store="file", own_flags=zones, compute=0.05)
    early = dict(hosts=5, standbys=True, store="file", compute=0.03, flags="--patience 3", takes=[LONE_RELEASE])
    short = {
        delegates_are_lost: dict(wide, hosts=12, flags="--delegates-from 4 --patience 3", takes=[LOST_DELEGATE]),
        zones_are_lost: dict(wide, hosts=9, size=500_000, sent=500_000, flags="--delegates-from 4", takes=[paths.ZONES]),
        some_connections_are_cut: dict(hosts=4, store="file", size=2_500_000, sent=2_500_000, compute=0.1)
        | dict(takes=[paths.LANES]),
        released_to_some: early,
        late_write_after_a_stop: dict(hosts=2, standbys=True, store="file"),
    }
    if "INSTEP_RELEASED" in os.environ:
        short[mixed_releases] = dict(hosts=4, takes=[paths.MIGRATION])
    variants = {
        "released_without_a_log": (dict(early, flags="--patience 3 --save snapshots", keeps=(7, 5)), released_to_some),
        "fork_without_a_store": (dict(hosts=3, keeps=(40, 100), takes=[paths.KEPT, paths.FORK]), paths.fork),
        "kept_without_a_store": (dict(hosts=5, keeps=(25, 6), takes=[paths.KEPT]), lambda job: job.campaign(now() + 120)),
    }
    for ledger in "same", "old", "empty":
        variants[f"only_state_and_{ledger}_ledger"] = dict(early, size=500_000), partial(only_state_is_ahead, ledger=ledger)
    return {job.__name__: (layout, job) for job, layout in short.items()} | variants
