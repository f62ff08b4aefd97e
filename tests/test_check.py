"""The stand-ins and `instep check` on a real run, and on that run's histories once they are damaged."""

import json
import shutil
import subprocess

import pytest

from harness import INSTEP

WAYS = ["shape", "reshape", "dtype", "name", "missing", "extra", "twice", "wait_order"]
WORKLOAD = """
duration_s = 9
fleet = { hosts = 4, workers_per_host = [1, 2] }
step = { compute_ms = 40, jitter = 0.1, order = "shuffled", global_batch = 50, skip = 0.1 }

[model]
tensors = 60
bytes = 700001
sizes = "zipf"
dtypes = ["f32", "f16", "bf16", "f64", "i32", "i64"]
state_ratio = 2.5

[[fault]]
do = "kill"
target = "host"
at_s = 7
""" + "".join(
    f'[[fault]]\ndo = "mismatch"\ntarget = "worker"\nhow = "{how}"\nat_s = {0.3 + 0.8 * index}\n'
    for index, how in enumerate(WAYS)
)


def instep(*arguments, code):
    done = subprocess.run([INSTEP, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize("stand_in", ["rust", "python"])
def test_every_type_and_every_mistake_is_checked_and_damaged_histories_fail(tmp_path, stand_in):
    out, file = tmp_path / "out", tmp_path / "every.toml"
    file.write_text(WORKLOAD)
    instep("drill", file, "--out", out, "--stand-in", stand_in, code=0)
    report = json.loads((out / "report.json").read_text())
    checked = report["checked"]
    assert checked["results"] == checked["steps"] > 0
    assert checked["early_results"] > 0
    assert checked["mismatches"] > 0
    assert 0 < report["goodput"] <= 1
    assert "http" not in (out / "report.html").read_text().replace("http://www.w3.org/2000/svg", "")

    events = [json.loads(line) for line in (out / "events.jsonl").read_text().splitlines()]
    kill = next(event for event in events if event.get("do") == "kill")
    killed = [f"{label}.history" for label in kill["workers"]]
    survivor = next(path.name for path in (out / "histories").iterdir() if path.name not in killed)

    cut = shutil.copytree(out, tmp_path / "cut")
    history = cut / "histories" / survivor
    history.write_bytes(history.read_bytes()[: history.stat().st_size // 2])
    assert "violation evidence" in instep("check", cut, code=1)

    # The same host, had it been a machine that was destroyed with its histories.
    for name in killed:
        (out / "histories" / name).unlink()
    assert "history is missing" in instep("check", out, code=1)
    outside = tmp_path / "outside.jsonl"
    outside.write_text(json.dumps(kill | {"id": "outside", "do": "vanish", "workers": [], "machines": [1]}))
    instep("check", out, "--faults", outside, "--out", tmp_path / "again", code=0)
    assert json.loads((tmp_path / "again" / "report.json").read_text())["checked"]["recomputed"] > 0


def test_nothing_to_check_is_no_pass_and_no_directory_is_bad_input(tmp_path):
    assert "there are no histories" in instep("check", tmp_path, code=1)
    instep("check", tmp_path / "absent", code=2)
