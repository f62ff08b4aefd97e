"""Runs drills with single changes switched off. Arguments: workload:seconds:letters."""
import json, os, random, subprocess, sys

seed = str(random.randrange(10**6))
for case in sys.argv[1:]:
    name, seconds, off = case.split(":")
    env = dict(os.environ, INSTEP_OFF=off, PATH=f"{os.getcwd()}/.tools/bin:{os.environ['PATH']}")
    command = ["target/release/instep", "drill", f"workloads/{name}.toml", "--duration", seconds, "--seed", seed]
    done = subprocess.run([*command, "--quiet", "--out", "out/a"], env=env, capture_output=True, text=True)
    try:
        r = json.load(open("out/a/report.json"))
        os.remove("out/a/report.json")
        phases = " ".join(f"{k[:3]}={v:.1f}" for k, v in r["step_phases"].items())
        print(case, r["passed"], f"g={r['goodput']:.3f} p50={r['step_ms']['p50']:.0f} p99={r['step_ms']['p99']:.0f}", phases,
              f"lag={r['commit_lag_ms']['p99']:.0f} cpu={r['runtime']['total']['cpu_cores']:.1f} rep={r['reports_per_s']/1e6:.1f}",
              f"stall={r['stall_ms']['count']}x{r['stall_ms']['p50']:.0f} bad={r['healthy_removed']},{r['reloads']} steal={r['cpu_steal']['mean']:.2f}", flush=True)
    except Exception as error:
        print(case, error, (done.stdout + done.stderr)[-200:])
