"""Where a calm wide step's time goes: `python benchmarks/wide_trace.py DIR`, with a folder of traces for each machine under it."""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

files = sorted(Path(sys.argv[1]).rglob("*.trace"))
machines = {folder: index for index, folder in enumerate(sorted({file.parent for file in files}))}
marks, rounds, sizes, sent, got, others = defaultdict(dict), {}, defaultdict(list), {}, {}, 0
for file in files:
    machine, me = machines[file.parent], None
    for line in file.open():
        at, kind, *rest = line.split()
        at = (int(at) / 1e3, machine)
        if kind == "B":
            me = int(rest[1])
        if me is None:
            continue
        if kind in "BCPV":
            marks[kind, int(rest[0])][me] = at
        elif kind == "S":
            marks[kind, int(rest[0])][me] = at
        elif kind == "R":
            rounds[int(rest[0]), int(rest[1]), me] = at
            sizes[int(rest[1])].append((int(rest[2]) >> 10, at[0] - marks["B", int(rest[0])][me][0]))
        elif kind == "s":
            sent[int(rest[0]), int(rest[1]), int(rest[2]), rest[3], me, int(rest[4])] = (*at, int(rest[5]))
        elif kind == "r":
            got.setdefault((int(rest[0]), int(rest[1]), int(rest[2]), rest[3], int(rest[4]), me), at)
        others += kind == "M"

# The quickest chunk each way between two machines gives the difference of their clocks.
least = defaultdict(lambda: np.inf)
both = sent.keys() & got.keys()
for key in both:
    pair = sent[key][1], got[key][1]
    least[pair] = min(least[pair], got[key][0] - sent[key][0])
eye = np.eye(len(machines))
pairs = [(a, b) for a, b in least if (b, a) in least]
offsets = np.linalg.lstsq([eye[b] - eye[a] for a, b in pairs], [(least[a, b] - least[b, a]) / 2 for a, b in pairs])[0]


def when(at):
    return at[0] - offsets[at[1]]


def spread(values):
    return " / ".join(f"{value:.1f}" for value in np.percentile(values, [50, 90, 99, 99.9]))


arrivals = defaultdict(list)
for key in both:
    arrivals[key[0], key[5]].append((when(got[key]), key))
parts, steps = defaultdict(list), 0
for attempt in sorted(index for kind, index in marks if kind == "B"):
    begun, closed, prepared, summed, voted = ({h: when(at) for h, at in marks[k, attempt].items()} for k in "BCPSV")
    following = [when(at) for at in marks["B", attempt + 1].values()]
    if not len(files) - 2 <= len(begun) == len(voted) == len(following):
        continue
    steps += 1
    zero = min(begun.values())
    for name, times in dict(begun=begun, closed=closed, prepared=prepared, summed=summed, voted=voted).items():
        if times:
            parts[f"{name} (first, median, last)"].append(np.percentile(list(times.values()), [0, 50, 100]) - zero)
    parts["next step"].append(min(following) - zero)
    # The critical path, backwards from the last host to have its results.
    host = max(summed, key=summed.get)
    at, key = max(arrivals[attempt, host])
    wire, local, hops = 0, summed[host] - at, 0
    while True:
        host, left = key[4], when(sent[key])
        wire, hops = wire + at - left, hops + 1
        start = when(rounds[attempt, key[1], host])
        at, before = max((it for it in arrivals[attempt, host] if it[1][1] == key[1] and it[0] <= left), default=(-1e9, None))
        local += left - max(at, start)
        if at < start:
            break
        key = before
    parts["path (round, hops)"].append([key[1], hops])
    parts["path (entry, to round, in transit, in hosts, to vote, to next step)"].append(
        [begun[host] - zero, start - begun[host], wire, local, max(voted.values()) - max(summed.values()), min(following) - max(voted.values())]
    )
print(f"{len(files)} hosts, {steps} steps; rounds (KiB, ms):", [np.median(it, 0).round().tolist() for it in sizes.values()])
for name, values in parts.items():
    print(f"  {name}: {np.mean(values, 0).round(1)}")
host_steps = sum(len(hosts) for (kind, _), hosts in marks.items() if kind == "V")
print(f"  a host sends {len(sent) / host_steps:.0f} chunks and {others / host_steps:.1f} other messages to peers in a step")
for name, is_local in ("within a machine", True), ("between machines", False):
    times = [when(got[key]) - when(sent[key]) for key in both if (got[key][1] == sent[key][1]) == is_local]
    if times:
        print(f"  a chunk {name}, ms at p50 / p90 / p99 / p99.9: {spread(times)}")
