"""Runs jobs on real processes while their machines fail, and checks what clients were told against PROMISES.md.

    .venv/bin/python verification/promises/check.py --seed 1                 from the project's root
    .venv/bin/python verification/promises/check.py --seed 1 --only drift    some jobs alone
    .venv/bin/python verification/promises/check.py --control                the short jobs without their triggers
    .venv/bin/python verification/promises/check.py --self-test              shows that the judge can fail

It exits with 1 if a promise is broken, and with 2 if a job could not be run. README.md says what it needs.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
os.environ["OMP_NUM_THREADS"] = "1"  # The check trains some models itself, and a pool of threads crawls under load.

import aimed
import jobs
import paths
import procedures
import saving
from faults import Job, Stuck
from fleet import INSTEP, kill
from forgeries import self_test, self_test_of_passes
from judge import Judge

# When the first process of these namespaces ends, so do all the others, and their networks and mounts go with them.
# That process is a shell, which reaps the orphans.
ISOLATE = [*"unshare --net --pid --fork --kill-child --mount-proc sh -c".split(), '"$@"; exit', "sh"]
SELF_TESTS = {test.__name__: test for test in (self_test, self_test_of_passes)}
TOOLS = INSTEP, "etcd", "s3_server", "unshare", "nsenter", "ip", "nft", "tc", "timeout"


def plan(chance):
    everything = jobs.plan(chance) | procedures.plan() | paths.plan() | aimed.plan() | saving.plan()
    return dict(sorted(everything.items(), key=lambda item: callable(item[1][1])))  # The long campaigns begin first.


JOBS = plan(random.Random())


def run_inside(name, folder, options):
    """Runs one job in this process's namespaces, and writes the verdict."""
    # The check holds the other end of this pipe, so the job ends with it, however that ends.
    threading.Thread(target=lambda: os.read(0, 1) or os._exit(2), daemon=True).start()
    if name in SELF_TESTS:
        return (folder / "verdict.json").write_text(json.dumps(SELF_TESTS[name](folder)))
    layout, faults = plan(random.Random(options.seed))[name]
    needed = layout.pop("takes", ())
    job, failure = Job(folder, random.Random(f"{name} {options.seed}"), options.control, **layout), None
    try:
        faults(job) if callable(faults) else job.campaign(time.monotonic() + faults * options.minutes * 60)
    except Stuck:
        pass
    except Exception as error:
        failure = f"{type(error).__name__}: {error}"
        (folder / "failure.log").write_text(traceback.format_exc())
    job.over.set()
    kill(job.nodes)
    job.read()
    judge = Judge(job.events, folder / "results", job.settings)
    taken = paths.taken(judge)
    counts = {"steps": max(judge.chain, default=0), "epochs": len(judge.members)}
    counts |= {f"{kind}s": len(judge.of[kind]) for kind in ("receipt", "fault", "export")}
    broken = {promise: first_evidence(texts) for promise, texts in judge.broken.items()}
    for path in filter(taken.get, paths.PROMISES):
        judge.check(paths.PROMISES[path], not broken, lambda: f"with {path}, {next(iter(broken.values()))}")
    broken = {promise: first_evidence(texts) for promise, texts in judge.broken.items()}
    if (missed := [path for path in needed if not taken[path]]) and not (failure or broken or options.control):
        failure = f"the record has no sign of {', or of '.join(missed)}"
    verdict = {"checked": judge.checked, "broken": broken, "counts": counts, "failure": failure}
    (folder / "verdict.json").write_text(json.dumps(verdict | {"excused": judge.excused, "paths": +taken}))


def first_evidence(texts):
    return texts[0] + f" (and {len(texts) - 1} more)" * (len(texts) > 1)


def run(name, out, options, lifeline):
    folder, began = out / name, time.monotonic()
    folder.mkdir()
    flags = "--inside", name, "--out", folder, "--seed", options.seed, "--minutes", options.minutes
    # These two test the check itself: that its jobs hold without their triggers, and that its judge catches forgeries.
    # They are off because they judge no fault. Turn them on after a change to a job or to the judge. No journal entry
    # is about them; docs/verification.md has their results.
    command = [*ISOLATE, sys.executable, __file__, *map(str, flags), *["--control"] * options.control]
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(command, stdin=lifeline, start_new_session=True, timeout=options.minutes * 60 + 600)
    for disk in folder.iterdir():
        if disk.is_dir() and (disk.name not in ("events", "results") or not options.out):
            shutil.rmtree(disk, ignore_errors=True)
    if not (folder / "verdict.json").exists():
        return print(f"{name}: COULD NOT BE RUN", flush=True)
    verdict = json.loads((folder / "verdict.json").read_text())
    if name not in SELF_TESTS:
        outcome = f"broke {' '.join(sorted(verdict['broken'], key=rank)) or 'nothing'}"
        outcome += f"; COULD NOT BE RUN TO ITS END: {verdict['failure']}" * bool(verdict["failure"])
        print(f"{name}: {in_words(verdict['counts'])}, {time.monotonic() - began:.0f} s; {outcome}", flush=True)
    return verdict


def rank(promise):
    return promise[0], int(promise[1:])


def in_words(counts):
    return ", ".join(f"{count:,} {what}" for what, count in counts.items())


def report(verdicts):
    """Prints a line for each promise that PROMISES.md gives to this check. Returns whether all held."""
    rows = re.findall(r"^\| ([BD]\d+) \|.*\| check[^|]*\|$", Path(__file__).with_name("PROMISES.md").read_text(), re.M)
    checked, counts, tally = collections.Counter(), collections.Counter(), collections.Counter()
    for verdict in verdicts.values():
        checked.update(verdict["checked"])
        counts.update(verdict["counts"])
    print()
    for promise in sorted({*rows, *checked}, key=rank):
        evidence = [f"\n       {name}: {text}" for name in verdicts if (text := verdicts[name]["broken"].get(promise))]
        outcome = "BROKEN" if evidence else "held" if checked[promise] else "not exercised"
        tally[outcome] += 1
        print(f"{promise:4} {outcome}" + ("".join(evidence) or f" ({checked[promise]:,} checks)" * (outcome == "held")))
    for name, verdict in verdicts.items():
        for excuse, count in verdict["excused"].items():
            print(f"D7 yields in {name}: {count} replay{'s' * (count > 1)} by {excuse}")
    for path in sorted({path for verdict in verdicts.values() for path in verdict["paths"]}):
        signs = [verdict["paths"][path] for verdict in verdicts.values() if path in verdict["paths"]]
        print(f"{path}: {sum(signs):,} signs in {len(signs)} jobs")
    print(f"\n{len(verdicts)} jobs: {in_words(counts)}. Promises: {in_words(tally)}.")
    return not tally["BROKEN"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="fixes the machines and the faults, but not their timing")
    parser.add_argument("--minutes", type=float, default=10, help="for the campaigns (default: 10)")
    parser.add_argument("--only", nargs="+", choices=list(JOBS), metavar="JOB", help=", ".join(JOBS))
    parser.add_argument("--jobs", type=int, default=6, metavar="N", help="how many to run at once (default: 6)")
    parser.add_argument("--out", type=Path, help="keep the records and logs in this new folder")
    # These two check the checker: that a failure comes from its trigger, and that the judge can fail. They are off
    # because they test no promise. Turn them on after a change to a job or to the judge. See journal/outside-check.md.
    parser.add_argument("--control", action="store_true", help="leave out each short job's trigger; all should hold")
    parser.add_argument("--self-test", action="store_true", help="show that the judge catches forged records")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        run_inside(options.inside, options.out, options)
        return 0
    if missing := [tool for tool in TOOLS if not shutil.which(tool, path=f".tools/bin:{os.environ['PATH']}")]:
        parser.error(f"it can't find {', '.join(missing)}")
    if os.geteuid():
        parser.error("it needs root, to make namespaces")
    if options.out and options.out.exists() and any(options.out.iterdir()):
        parser.error(f"{options.out} is not empty")

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="instep-promises-") as temporary:
        out = (options.out or Path(temporary)).resolve()
        out.mkdir(parents=True, exist_ok=True)
        names = options.only or [name for name, (_, faults) in JOBS.items() if callable(faults) or not options.control]
        names = list(SELF_TESTS) if options.self_test else names
        pool, (lifeline, our_end) = ThreadPoolExecutor(options.jobs), os.pipe()
        try:
            verdicts = dict(zip(names, pool.map(lambda name: run(name, out, options, lifeline), names)))
        finally:
            pool.shutdown(wait=False, cancel_futures=True)
            os.close(our_end)
            pool.shutdown()
    if options.self_test:
        lines = [line for name in names for line in verdicts[name] or [(f"the job {name} ran", False)]]
        print(*(f"{'ok    ' if passed else 'FAILED'} {text}" for text, passed in lines), sep="\n")
        return 0 if all(passed for _, passed in lines) else 1
    all_held = report({name: verdict for name, verdict in verdicts.items() if verdict})
    if unfinished := [name for name, verdict in verdicts.items() if not verdict or verdict["failure"]]:
        print(f"COULD NOT BE RUN TO THE END: {', '.join(unfinished)}")
    return 1 if not all_held else 2 if unfinished else 0


if __name__ == "__main__":
    sys.exit(main())
