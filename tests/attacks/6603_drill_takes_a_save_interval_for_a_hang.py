"""A drill of two hosts has `save_every_s = 30`, which is half the interval of docs/performance.md. There is no fault.

Today: it exits with 1, since "the job hung: nothing was committed for 30 s", although the job took nine steps a second
throughout and committed them on time. On 64 hosts, all three runs with `save_every_s` failed in this way, one of them
with 20 s.

Right (workloads/README.md, D259): a sound job passes its drill, or the drill refuses the setting before it starts.

Cause: `Run::patience_us` (crates/check/src/run.rs) allows 20 s, ten steps and a gradient's bytes between two commits,
whatever the interval. `Vigil::limit` (crates/drill/src/settle.rs), `Runner::await_first_commit` and `await_receipt`
don't know the interval either.

Control: `save_every_s = 10`.
"""

from harness import CONTROL, NotSetUp, expect, instep, main

WORKLOAD = f"""
duration_s = 5
[fleet]
hosts = 2
workers_per_host = 1
store = true
save_every_s = {10 if CONTROL else 30}
[model]
tensors = 10
bytes = 65536
[step]
compute_ms = 100
"""


def drill_with_rare_snapshots(lab):
    (lab.folder / "calm.toml").write_text(WORKLOAD)
    drill = instep("drill", lab.folder / "calm.toml", "--out", lab.folder / "out", "--quiet", seconds=400)
    if not CONTROL and drill.returncode == 2 and "save_every_s" in drill.stderr:
        return
    if drill.returncode not in (0, 1):
        raise NotSetUp(f"the drill exited with {drill.returncode}: {drill.stderr[-300:]}")
    violations = [line for line in drill.stdout.splitlines() if line.startswith("violation")]
    expect(drill.returncode == 0, f"the drill failed a sound job: {violations or drill.stdout[-300:]}")


main(drill_with_rare_snapshots)
