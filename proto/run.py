"""Runs drills with switches. `run.py LINE` runs one; `run.py --next FILE` runs the next line of FILE at each call.

A line is `BINARY WORKLOAD SECONDS SEED [SWITCH[=N]...] [-- drill flags]`, and `;` joins several. BINARY is in bin/.
The switch PERF adds a profile of the whole machine.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

from summary import summarize

ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
WORKLOADS = {"falls": "proto/falls.toml", "main": "workloads/lumenfold-s3.toml", "calm": "proto/calm.toml", "medium": "proto/medium.toml",
             "pauses": "proto/pauses.toml", "losses": "proto/losses.toml", "leader": "proto/leader.toml", "mediumcalm": "proto/mediumcalm.toml"}


def run(line):
    if line.startswith("!"):
        return subprocess.run(line[1:], shell=True, cwd=ROOT)
    ours, _, flags = line.partition(" -- ")
    binary, workload, seconds, seed, *switches = ours.split()
    out, marks = tempfile.mkdtemp(prefix="goodput-"), tempfile.mkdtemp(prefix="goodput-", dir="/dev/shm")
    env = dict(os.environ, PATH=f"{ROOT}/.tools/bin:{os.environ['PATH']}", X_MARKS=marks)
    env.update(("X_" + (s + "=1").split("=")[0], (s + "=1").split("=")[1]) for s in switches)
    command = [f"{ROOT}/.venv/bin/instep", "drill", WORKLOADS[workload], "--duration", seconds, "--seed", seed, "--quiet", "--out", out]
    if "--stand-in" in flags:
        command += ["--python", f"{ROOT}/.venv/bin/python", "--set", "fleet.hosts=24", "--set", "fleet.workers_per_host=1"]
    idlers = [subprocess.Popen(["taskset", "-c", str(c), "chrt", "-i", "0", f"{ROOT}/bin/pause"]) for c in range(32) if "IDLE" in switches]
    drill = subprocess.Popen(command + flags.split(), env=env, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if "PERF" in switches:
        time.sleep(9)
        subprocess.run(f"perf record -q -a -F 199 -o {out}.perf sleep 5", shell=True)
    said = drill.communicate()[0]
    for idler in idlers:
        idler.kill()
    try:
        summarize(line.replace("--set ", "")[:75], out, marks)
    except Exception:
        print(ours, traceback.format_exc()[-300:], said[-500:])
    if "PERF" in switches:
        sys.stdout.flush()
        report = f"perf report -i {out}.perf --stdio --no-inline -q 2>/dev/null --sort"
        tidy = "| sed -E 's/ +/ /g; s/instep_[a-z]*:://g; s/\\[.\\] //' | cut -c1-48 | tr -d '\\n'; echo"
        subprocess.run(f"{report} comm | head -7 {tidy}; {report} sym | head -20 {tidy}; rm {out}.perf", shell=True)
    shutil.rmtree(marks)
    if "KEEP" in switches:
        print(out)
    else:
        shutil.rmtree(out, ignore_errors=True)
    sys.stdout.flush()


if sys.argv[1] == "--next":
    counter = f"{ROOT}/bin/done"
    done = int(open(counter).read()) if os.path.exists(counter) else 0
    open(counter, "w").write(str(done + 1))
    lines = open(f"{ROOT}/{sys.argv[2]}").read().splitlines()[done:done + 1]
else:
    lines = sys.argv[1:]
for line in lines:
    for part in line.split(" ; "):
        run(part)
