"""Runs drills with single changes switched off, and says where the time goes. Arguments: workload:seconds:letters.

The letter T turns the trace on. Times are in ms. A step's marks are the medians, over steps, of the time from the last submission.
"""
import bisect, collections, json, os, random, shutil, subprocess, sys, tempfile
from statistics import mean, median

ORDER = "w_close a_closed a_round d_round d_summed d_finished a_shard l_closed a_prepare a_vote l_voted l_agree".split()


def trace(folder, faults):
    marks = []
    for name in os.listdir(folder):
        for line in open(f"{folder}/{name}"):
            at, tag, number = line.split()
            marks.append((int(at) / 1e3, tag, int(number), name))
    marks.sort()
    ends = [i for i, it in enumerate(marks) if it[1] == "l_agree"]
    rows, lost, excess = collections.defaultdict(list), [], collections.Counter()
    new = []
    for first, last in list(zip(ends, ends[1:]))[6:]:
        t0, t1 = marks[first][0], marks[last][0]
        by = collections.defaultdict(list)
        for at, tag, number, who in marks[first + 1 : last + 1]:
            by[tag].append((at, number, who))
        if not by["w_submitted"] or not by["w_step"]:
            continue
        end, _, slowest = by["w_submitted"][-1]
        if t1 - t0 > 2500:
            continue
        over = t1 - t0 - max(n for _, n, _ in by["w_step"]) / 1e3
        kind = "abort" if by["l_abort"] else "resized" if marks[first][2] else "calm"
        excess[kind] += over
        rows["n_" + kind].append(over)
        if by["l_abort"]:
            abort = by["l_abort"][-1][0]
            ready = [at for at, _, _ in by["w_submitted"] if at < abort]
            lost.append(f"{abort - max(ready, default=t0):.0f}+{t1 - abort:.0f}" + "*" * (len(by["l_abort"]) - 1))
            continue
        pre = "" if kind == "calm" else "R"
        own = lambda tag: [it for it in by[tag] if it[2] == slowest]
        if own("w_apply") and own("w_step") and own("w_applied"):
            woke = own("w_apply")[0][0]
            rows[pre + "wake"].append(woke - t0)
            rows[pre + "pre"].append(own("s_apply")[0][0] - woke)
            rows[pre + "between"].append(own("s_between")[-1][1] / 1e3)
            rows[pre + "calls"].append(own("s_calls")[-1][1] / 1e3)
            rows[pre + "late"].append(end - woke - own("w_step")[-1][1] / 1e3)
        elif pre:
            rows["Rnewcomer"].append(end - t0 - 306)
            if own("s_apply") and own("w_step"):
                new.append(f"{own('s_apply')[-1][0] - t0:.0f},{own('s_between')[-1][1] / 1e3:.0f},{own('s_calls')[-1][1] / 1e3:.0f},{t1 - end:.0f}")
        rows[pre + "tail"].append(t1 - end)
        if pre:
            continue
        for tag in ORDER:
            if by[tag]:
                rows[tag].append(by[tag][-1][0] - end)
        for tag in ["a_begin", "w_apply"]:
            if by[tag]:
                rows[tag + "50"].append(median(it[0] for it in by[tag]) - t0)
                rows[tag + "max"].append(by[tag][-1][0] - t0)
        rows["whole"].append(len(by["w_whole"]))
        rows["KB"].append(by["a_round"][-1][1] / 1024)
        rows["planned"].append(by["l_closed"][-1][1])
    show = lambda key: f"{median(rows[key]):.1f}" if rows[key] else "-"
    print(f"  over={show('n_calm')}/{mean(rows['n_calm']):.1f} wake", *map(show, "a_begin50 a_beginmax w_apply50 w_applymax wake".split()),
          "late", *map(show, "pre between calls late".split()), "tail", *map(show, "a_round d_round d_summed d_finished l_agree KB whole".split()))
    if lost or new:
        print("  excess", *(f"{k}={v:.0f}" for k, v in excess.items()), "wait+redo", *lost[:10], "joins", *map(round, rows["n_resized"]), "(apply,between,calls,tail)", *new[:4])


seed = os.environ.get("SEED") or str(random.randrange(10**6))
for case in sys.argv[1:]:
    name, seconds, off, *sets = case.split(":")
    if name in ("bw", "jo"):
        speed, env = "../shared/checks/speed", dict(os.environ, INSTEP_OFF=off)
        speed = os.environ.get("SPEED", speed)
        line = f"unshare -n .venv/bin/python {speed}/joiner.py --joiner-mbit 480 --warm 8 --after 1.5 --wait 15" if name == "jo" else f".venv/bin/python {speed}/bandwidth.py --mib 128 --hosts 2 --workers 2 --runtimes instep --turns 1 --steps 40 --state-ratio {seconds}"
        done = subprocess.run(line, shell=True, env=env, capture_output=True, text=True)
        import re
        print(case, *re.findall(r"m\w+_ms\S*|link/log \S+|first step after \S+|NOT adm|(?:\d+, ){6}\d+\]$", done.stdout) or [done.stderr[-150:]], flush=True)
        continue
    env = dict(os.environ, INSTEP_OFF=off, PATH=f"{os.getcwd()}/.tools/bin:{os.environ['PATH']}")
    env.update(it.split("=") for it in sets if it[0].isupper())
    sets = [it for it in sets if not it[0].isupper()] + (["fault=[]"] if "C" in off else [])
    for letter, do, target, back in [("Z", "pause", "worker", ",back_after_s=30"), ("J", "join", "host", "")]:
        sets += [f"fault=[{{do='{do}',target='{target}',every_s=[6,6.3]{back}}}]"] * (letter in off)
    folder = tempfile.mkdtemp(dir="/dev/shm", prefix="marks")
    if "T" in off:
        env["INSTEP_MARKS"] = folder
    path = next(p for p in (f"{d}/{name}.toml" for d in [os.environ.get("LOADS", "../shared/workloads"), "workloads"]) if os.path.exists(p))
    out = os.environ.get("DRILL_OUT", "out/a")
    command = [os.environ.get("INSTEP_BIN", "target/release/instep"), "drill", path, "--duration", seconds, "--seed", seed, *(f"--set={it}" for it in sets)]
    if "P" in off:
        command = ["perf", "record", "-F", "999", "-D", "4000", "-o", f"{folder}.perf", "--", *command]
    done = subprocess.run([*command, "--quiet", "--out", out], env=env, capture_output=True, text=True)
    try:
        r = json.load(open(f"{out}/report.json"))
        os.rename(f"{out}/report.json", f"{out}/last.json")
        stalls = " ".join(f"{k['do'][0]}{'u' * k['undo']}={k['median_ms']:.0f}" for k in r["stalls_by_kind"])
        stalls += " all " + " ".join(f"{k['do'][0]}{k['stall_ms']:.0f}" for k in r["stalls"] if not k["undo"]) if stalls else ""
        figure = f"g={r['goodput']}" if r["goodput"] else f"rep={r['reports_per_s'] / 1e6:.2f}"
        churn = f"lag={r['commit_lag_ms']['p99']:.0f} {stalls}" if stalls else ""
        print(case[:3] + case[len(name):], "" if r["passed"] else "FAILED", figure, f"p50={r['step_ms']['p50']:.1f} cpu={r['runtime']['total']['cpu_cores']:.2f}",
              churn, f"bad={r['healthy_removed']},{r['reloads']}", flush=True)
        if "T" in off:
            trace(folder, r["stalls"])
    except Exception as error:
        print(case, repr(error), (done.stdout + done.stderr)[-200:])
    if "P" in off:
        for sort, count in [("comm", 6), ("comm,sym", 44)]:
            text = subprocess.run(["perf", "report", "-i", f"{folder}.perf", "--sort", sort], capture_output=True, text=True).stdout
            lines = [it.split(None, 3) for it in text.splitlines() if it.strip() and it[0] != "#"][:count]
            print(*(f"{it[0][:-2]} {it[1][7:10] or 'w'} {''.join(it[3:]).strip()[-22:]};" for it in lines))
        os.remove(f"{folder}.perf")
    if "K" in off:
        print(folder)
    else:
        shutil.rmtree(folder)
