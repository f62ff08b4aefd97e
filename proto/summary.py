"""One drill in a few lines, from its report.json and, if there are any, its time marks.

Marks of a worker: 1 woken with the results, 2 `apply` begins, 3 it ends, 4 share hashed, 5 whole hashed, 6 offered,
7 its planned compute, 8 all submitted, 9 closed. Of an agent: 20 attempt begins, 21 round begins, 22 a local sum is
done, 23 a shard is done, 24 vote, 25 its workers are woken.
"""

import array
import collections
import json
import os
import statistics as st
import sys


def marks(folder):
    workers, agents = collections.defaultdict(dict), collections.defaultdict(lambda: collections.defaultdict(list))
    for name in os.listdir(folder):
        with open(f"{folder}/{name}", "rb") as file:
            words = array.array("Q")
            words.fromfile(file, 1)
            words.fromfile(file, min(words[0], (1 << 20) - 1))
        for time, what, argument in zip(words[1::3], words[2::3], words[3::3]):
            kind, step = what & 255, what >> 8
            if kind >= 20:
                agents[step][kind].append((time / 1e6, argument))
            elif kind:
                mine = workers[step].setdefault(name, {})
                if kind not in (6, 7, 8) or kind not in mine:
                    mine[kind] = (time / 1e6, argument / 1e6)
    return workers, agents


def path(folder, steps):
    workers, agents = marks(folder)
    start = {s: min(w[2][0] for w in ws.values() if 2 in w) for s, ws in workers.items() if any(2 in w for w in ws.values())}
    calm, cpu, odd, joins, gaps = [], [], [], [], []
    first = min(start)
    for s in sorted(start):
        if s - 1 not in start or s > first + steps or not agents[s][24] or not agents[s - 1][24]:
            continue
        now, before, a = workers[s], workers[s - 1], agents[s]
        gap = start[s] - start[s - 1]
        if s <= first + 5:
            gaps.append(("start", gap))
            continue
        members = [n for n, w in now.items() if 2 in w and 8 in w]
        for n in members:
            now[n].setdefault(7, (0, 300))
        last = max(members, key=lambda n: now[n][8][0])
        w, b, end = now[last], before.get(last, {}), now[last][8][0]
        attempts = sorted({index for _, index in a[20]})
        if len(attempts) > 1:
            again = min(t for t, index in a[20] if index == attempts[-1])
            t0 = max(again, end)
            after = "/".join(f"{max(t for t, _ in a[k]) - t0:.0f}" for k in (20, 21, 22, 23))
            odd.append(f"{gap:.0f}({again - end:+.0f},{after}/{start[s] - t0:.0f})")
            gaps.append(("loss", gap))
            continue
        if any(2 not in before.get(n, {}) for n in members):
            joins.append(f"{gap:.0f}")
            gaps.append(("join", gap))
            continue
        gaps.append(("calm", gap))
        latest = lambda step, kind: max(t for t, _ in agents[step][kind])
        most = max(now[n][7][1] for n in members)
        final = max(x >> 48 for _, x in a[21])
        edge = [end, latest(s, 21), latest(s, 22), latest(s, 23), latest(s, 24), start[s]]
        calm.append({
            "gap": gap, "jit": most - 300, "wake": b[2][0] - start[s - 1],
            "own": end - b[2][0] - w[7][1], "short": w[7][1] - most,
            **dict(zip(["round", "sum", "xchg", "vote", "rel"], [y - x for x, y in zip(edge, edge[1:])])),
            "lastKB": max(x & (1 << 48) - 1 for _, x in a[21] if x >> 48 == final) / 1024, "rounds": final + 1,
            **{name: latest(s, kind) - end for name, kind in [("@hclosed", 30), ("@lclosed", 26), ("@judged", 27), ("@prep", 31), ("@shard", 23), ("@vote", 24), ("@lvoted", 28)] if a[kind]},
            "@apply": start[s] - end, "takes": len(a[32]),
            "ringMax": max([t for t, _ in a[25]] or [start[s - 1]]) - start[s - 1],
            "wakeMax": max(before[n][2][0] for n in members) - start[s - 1],
            "offerMax": max(now[n][6][0] for n in members) - start[s - 1],
        })
        for n in members[::8]:
            w, b = now[n], before[n]
            points = [b[1], b[10], b[2], b[3], b[4], b[5], w[6], w[8], w.get(9, w[8]), w[1]]
            cpu.append([y[1] - x[1] for x, y in zip(points, points[1:])])
    print(" calm", len(calm), "mean:", " ".join(
        f"{k} {st.mean(c.get(k, 0) for c in calm):.1f}" + f"/{st.median(c[k] for c in calm):.1f}" * (k == "gap") for k in calm[0]))
    hic = sorted(agents[0][33])
    print(" hiccups:", len(hic), *(f"{(t - start[first]) / 1e3:.1f}s:{x // 2}{'w' * (x % 2)}" for t, x in sorted(sorted(hic, key=lambda h: -h[1])[:3])))
    g = sorted(c["gap"] for c in calm)
    print(" calm gaps:", *(f"{g[int(len(g) * q)]:.0f}" for q in (0, .1, .5, .9, .95, .99)), "start:", *(f"{x:.0f}" for k, x in gaps if k == "start"))
    names = "parse thaw apply share whole offer step close wait".split()
    print(" cpu ms:", " ".join(f"{n} {st.mean(c[i] for c in cpu):.2f}" for i, n in enumerate(names)))
    base = st.mean(c["gap"] for c in calm)
    extra = {k: sum(g - base for kind, g in gaps if kind == k) / len(gaps) for k in ("start", "loss", "join")}
    print(" ms/step:", " ".join(f"{k} {v:.1f}" for k, v in extra.items()), "| loss gap(wait,redo):", *odd[:14], "| joins:", *joins[:8])


def summarize(label, out, folder=None):
    r = json.load(open(f"{out}/report.json"))
    s, p = r["step_ms"], r["step_phases"]
    mean = r["duration_s"] * 1e3 / max(r["steps"], 1)
    print(f"{label}: G={r['goodput']} ok={r['passed']} step mean {mean:.0f} p50 {s['p50']:.0f} p99 {s['p99']:.0f} max {s['max']:.0f}",
          f"deliv {p['delivery_ms']:.0f} comp {p['compute_ms']:.0f} strag {p['stragglers_ms']:.0f} commit {p['commit_ms']:.0f}",
          f"rm {r['healthy_removed']} rel {r['reloads']} admit {r['admit_s']['p50']:.1f} in {r['goodput'] * mean / 300:.3f}",
          f"cores {r['runtime']['total']['cpu_cores']:.1f} steal {(r['cpu_steal'] or {}).get('mean')}")
    print(" stalls:", *(f"{x['do'][0]}{x['target'][0]}{x['stall_ms']:.0f}" for x in r["stalls"] if not x["undo"]))
    import re
    print(" limits:", *("/".join(re.findall(r"(\d+) ms", str(e))) for e in r["epoch_changes"] if "silent" in str(e)))
    if not r["passed"]:
        print(" ", str(r["violations"])[:300], str(r["errors"])[:300])
    if folder and os.listdir(folder):
        path(folder, r["steps"])


if __name__ == "__main__":
    summarize("run", *sys.argv[1:])
