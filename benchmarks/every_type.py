"""Times a step for every type, operation and size, from Python, with TLS and saving on.

    .venv/bin/python benchmarks/every_type.py --hosts 2 --workers 2 --kib 4,1024,32768

It prints the median step in milliseconds. crates/reduce/examples/kernels.rs times the sums alone.
"""

import argparse
import contextlib
import itertools
import os
import secrets
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import ml_dtypes
import numpy as np

import instep

TYPES = [np.float16, ml_dtypes.bfloat16, np.float32, np.float64, np.int32, np.int64]
OPS = ["sum", "mean", "sample_mean", "min", "max"]
TENSORS = 16
# The leader needs a few steps to see that they are alike.
WARM_UP = 4


def work(args: argparse.Namespace) -> None:
    random = np.random.default_rng()
    with instep.join({}, lambda _: None, batch=3) as job:
        steps = job.steps()
        for kib, dtype in itertools.product(args.kib, TYPES):
            numbers = 100 * random.standard_normal((TENSORS, (kib << 10) // TENSORS // np.dtype(dtype).itemsize))
            tensors, medians = numbers.astype(dtype), []
            for op in OPS:
                ends = []
                for step in itertools.islice(steps, WARM_UP + args.steps):
                    for index, tensor in enumerate(tensors):
                        step.submit(f"t{index}", tensor, op)
                    is_first = step.membership.rank == 0
                    step.advance()
                    ends.append(time.perf_counter())
                medians.append(1e3 * statistics.median(np.diff(ends[WARM_UP - 1 :])))
            if is_first:
                print(f"{kib:6} {np.dtype(dtype).name:8}", *(f"{median:11.2f}" for median in medians), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--workers", type=int, default=2, help="on each host")
    parser.add_argument("--kib", type=lambda text: [int(it) for it in text.split(",")], default=[4, 1024, 32768])
    parser.add_argument("--steps", type=int, default=7)
    parser.add_argument("--worker", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.worker:
        return work(args)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    environment = os.environ | {"INSTEP_TOKEN": secrets.token_hex(16), "INSTEP_NO_STORE": "1"}
    print("   KiB type    ", *(f"{op:>11}" for op in OPS), flush=True)
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())

        def start(*words: object) -> subprocess.Popen[bytes]:
            command = [Path(sys.executable).with_name("instep"), *map(str, words)]
            process = stack.enter_context(subprocess.Popen(command, env=environment))
            stack.callback(process.kill)
            return process

        members = args.hosts * args.workers
        start("coordinator", "--listen", address, "--dir", f"{folder}/ledger", "--min-workers", members)
        start("init", "--join", address).wait()
        run = ["run", "--join", address, "--workers", args.workers]
        worker = [sys.executable, __file__, *sys.argv[1:], "--worker"]
        hosts = [start(*run, "--dir", f"{folder}/{host}", "--", *worker) for host in range(args.hosts)]
        sys.exit(max(host.wait() for host in hosts))


if __name__ == "__main__":
    main()
