"""Times a step of each integration beside the stock one under DDP with Gloo, in turns, on this machine."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from itertools import product
from pathlib import Path

BIN = Path(sys.executable).parent


def milliseconds(framework: str, runtime: str, size: str, workers: int) -> float:
    launchers = {
        "ddp": [sys.executable, "-m", "torch.distributed.run", "--standalone", f"--nproc-per-node={workers}"],
        "instep": [
            BIN / "instep",
            "run",
            f"--workers={workers}",
            f"--min-workers={workers}",
            "--dir=job",
            "--",
            sys.executable,
        ],
    }
    launchers["ddp"].append("--local-addr=127.0.0.1")
    command = [
        *launchers[runtime],
        Path(__file__).resolve().with_name("programs.py"),
        framework,
        runtime,
        size,
        "result",
    ]
    with tempfile.TemporaryDirectory() as folder:
        run = subprocess.run(
            command, cwd=folder, env=os.environ | {"OMP_NUM_THREADS": "1"}, capture_output=True, text=True
        )
        if run.returncode:
            sys.exit(run.stderr)
        return json.loads(Path(folder, "result").read_text())


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--workers", type=int, default=4)
parser.add_argument("--frameworks", nargs="+", default=["transformers", "lightning", "accelerate"])
parser.add_argument("--sizes", nargs="+", default=["small", "large"])
args = parser.parse_args()
for size, framework in product(args.sizes, args.frameworks):
    ddp, ours = (milliseconds(framework, runtime, size, args.workers) for runtime in ("ddp", "instep"))
    print(f"{framework} {size}: DDP {ddp:.1f} ms, instep {ours:.1f} ms, ratio {ours / ddp:.3f}", flush=True)
