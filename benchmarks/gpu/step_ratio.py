"""Prints instep's step over plain PyTorch's, for one worker with a 1.3B model on one GPU.

    python benchmarks/gpu/step_ratio.py --sequences 9 4 --runs 3    # steps of 0.34 and 0.16 s on an H200
    python benchmarks/gpu/step_ratio.py --passes 6 --steps 12       # steps of 2 s
    python benchmarks/gpu/step_ratio.py --profile                   # what the worker's threads do in a step
    python benchmarks/gpu/step_ratio.py --device cpu --size tiny    # tries the script

A lone host would have to save all of the log, 15 GB/s at that pace, where a host among 64 saves a 64th. So the job's
large writes are dropped, by a library that `cc` builds. They are still hashed, and the job can't be resumed.
`--disk FOLDER` really saves. A lone worker also copies the whole of each snapshot, and the mean includes that.
The exit code is 1 if the losses or the final weights are not plain PyTorch's.
"""

import argparse
import json
import os
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from gpu import timeline  # noqa: E402

Lines = list[dict[str, Any]]
SETTLING_STEPS = 2
"""The first steps of each size allocate memory."""


def measure(mode: str, options: argparse.Namespace) -> Lines:
    with tempfile.TemporaryDirectory(dir=options.disk or options.scratch) as folder:
        out = Path(folder, "steps")
        out.touch()
        command = [sys.executable, "-m", "gpu.worker", mode, json.dumps(vars(options)), str(out)]
        environment = dict(os.environ)
        if mode == "instep":
            if not options.disk:
                # A tmpfs may forbid running what is on it.
                library = Path(options.built, "drop_writes.so")
                subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "drop_writes.c", "-o", library], check=True)
                environment |= {"LD_PRELOAD": str(library), "DROP_WRITES_IN": f"{folder}/job"}
                environment["DROP_WRITES_IF"] = f"{out}.joined"
            flags = ["--workers", "1", "--dir", f"{folder}/job", "--restarts", "0", "--patience", "120"]
            command = [options.instep, "run", *flags, *shlex.split(options.flags), "--", *command]
        with subprocess.Popen(command, cwd=HERE.parent, env=environment, stdin=subprocess.DEVNULL) as process:
            deadline = time.monotonic() + options.timeout
            while process.poll() is None and time.monotonic() < deadline and not has_finished(out):
                time.sleep(0.2)
            # A worker dies with its agent.
            process.kill()
        if not has_finished(out):
            sys.exit(f"the run with {mode} did not finish")
        return [json.loads(line) for line in out.read_text().splitlines()]


def has_finished(out: Path) -> bool:
    with out.open("rb") as file:
        file.seek(max(0, out.stat().st_size - 100))
        return b'"peak"' in file.read()


def steps_of(lines: Lines, sequences: int, options: argparse.Namespace) -> Lines:
    return [line for line in lines[options.warm_up : -1] if line["sequences"] == sequences][SETTLING_STEPS:]


def report(plain: Lines, ours: Lines, options: argparse.Namespace) -> bool:
    """Returns whether both runs have trained the same model."""
    print("warm-up, s:", *(f"{line['seconds']:.2f}" for line in ours[: options.warm_up]))
    for sequences in options.sequences:
        base = statistics.median(line["seconds"] for line in steps_of(plain, sequences, options))
        lines = steps_of(ours, sequences, options)
        steps = [line["seconds"] for line in lines]
        print(
            f"{options.passes} x {sequences} sequences: plain {base:.3f} s. Over that, "
            f"the mean of {len(steps)} steps is {statistics.mean(steps) / base:.3f}, "
            f"the median {statistics.median(steps) / base:.3f}, "
            f"and the slowest {max(steps) / base:.2f}"
        )
        print("  steps, ms:", *(f"{1000 * each:.0f}" for each in steps))
        for name, run in ("plain", steps_of(plain, sequences, options)), ("instep", lines):
            parts = (1000 * statistics.median(line["parts"][index] for line in run) for index in range(3))
            print("  {}, ms: until the last backward pass {:.1f}, that {:.1f}, the rest {:.1f}".format(name, *parts))
        if options.profile:
            lines.sort(key=lambda line: line["seconds"])
            print("  the median step:", timeline.describe(lines[(len(lines) - 1) // 2]["timeline"]))
            print("  the slowest step:", timeline.describe(lines[-1]["timeline"]))
            waits = [end - start for line in lines for name, start, end in line["timeline"] if name == "snapshot"]
            print("  snapshots held the loop's thread for, ms:", *(f"{1000 * each:.0f}" for each in waits))
    pairs = zip(plain[:-1][:12], ours, strict=False)
    losses = max(abs(theirs["loss"] - own["loss"]) / max(theirs["loss"], 1) for theirs, own in pairs)
    weights = abs(ours[-1]["norm"] / plain[-1]["norm"] - 1)
    print(f"The first losses differ by {losses:.1e} at most, and the final weights' norm by {weights:.1e}.")
    print(f"The device's peak memory: {plain[-1]['peak'] / 1e9:.1f} GB plain, {ours[-1]['peak'] / 1e9:.1f} with instep")
    return bool(losses < 0.02 and weights < 0.01)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sequences", type=int, nargs="+", default=[9], help="in a pass; a job takes each in turn")
    parser.add_argument("--passes", type=int, default=1, help="forward and backward passes in a step")
    parser.add_argument("--steps", type=int, default=42, help="for each number of sequences")
    parser.add_argument("--warm-up", type=int, default=20)
    parser.add_argument("--runs", type=int, default=1, help="jobs, which are all compared with one plain run")
    parser.add_argument("--size", choices=["tiny", "125m", "1.3b"], default="1.3b")
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--bf16", action="store_true", help="wire_dtype=torch.bfloat16")
    parser.add_argument("--profile", action="store_true")
    parser.add_argument("--disk", help="really save the job, below this folder")
    parser.add_argument("--scratch", default="/dev/shm", help="a tmpfs with 100 GB of room, of which 6 are used")
    parser.add_argument("--flags", default="", help="for `instep run`, as in --flags='--memory 100GB'")
    parser.add_argument("--instep", default=shutil.which("instep") or str(Path(sys.executable).with_name("instep")))
    parser.add_argument("--timeout", type=float, default=600, help="seconds for each run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as options.built:
        plain = measure("plain", options)
        are_same = [report(plain, measure("instep", options), options) for _ in range(options.runs)]
    sys.exit(0 if all(are_same) else 1)


if __name__ == "__main__":
    main()
