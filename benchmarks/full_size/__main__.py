"""Runs a job of the real size on one machine: 400 tensors, 5.26 GB a step and 15.8 GB of state.

    PYTHONPATH=benchmarks .venv/bin/python -m full_size out/full-size [--scale 0.01] [--disk-gb 40]
    PYTHONPATH=benchmarks .venv/bin/python -m full_size out/full-size --hosts 2 --workers 1 --compute-s 4

One worker is killed and joins again; or with --hosts, a host is lost and a new one joins. Then every process is killed,
and the job is run again to its end. Every element of the state is checked by each worker at its first step and at its
end, and once more in an export. It exits with 0 if all of that was right and the hosts kept to their budgets, and stops
by itself if the machine runs short of memory or disk.
"""

import argparse
import os
import signal
import statistics
import sys
from pathlib import Path

from . import fleet, model, one_host
from .machine import GB, Stopped, data_folder
from .run import Run

#: The least --memory for this model is so many steps, and so many more for each worker.
BUDGET_STEPS, STEPS_PER_WORKER = 10, 3
#: Without a log, a host also needs room for a copy of the state.
STEPS_FOR_A_JOINER = 3
#: For the tensors' names and shapes.
BUDGET_SLACK_GB = 0.01


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="a new folder for the logs")
    parser.add_argument("--data", type=Path, help="a new folder for the job's data, removed at the end (OUT/data)")
    parser.add_argument("--export", type=Path, help="a folder for the export, if that of the data has no room")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of every tensor")
    parser.add_argument("--workers", type=int, default=2, help="each takes 21 GB of memory, and their host up to 55")
    parser.add_argument("--memory-gb", type=float, default=float("inf"), help="stop if the job uses more")
    parser.add_argument("--disk-gb", type=float, help="give the job a file system of this size, which needs root")
    parser.add_argument("--compute-s", type=float, default=0, help="the least time that a step's gradients take")
    parser.add_argument("--hosts", type=int, default=0, help="run so many hosts, with a coordinator and a store")
    parser.add_argument("--save", default="auto", help="the coordinator's --save")
    parser.add_argument("--save-every", metavar="SECONDS", help="the coordinator's --save-every, in place of that")
    parser.add_argument("--host-memory-gb", type=float, help="each host's --memory (about the least that it accepts)")
    parser.add_argument("--host-disk-gb", type=float, default=1, help="each host's --disk")
    options = parser.parse_args()
    step_bytes = 4 * sum(model.sizes(options.scale).values())
    if options.host_memory_gb is None:
        steps = BUDGET_STEPS + STEPS_PER_WORKER * options.workers
        if options.save_every or options.save == "snapshots":
            steps += STEPS_FOR_A_JOINER
        options.host_memory_gb = steps * step_bytes / GB + BUDGET_SLACK_GB
    options.out = options.out.resolve()
    options.data = (options.data or options.out / "data").resolve()
    options.out.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    run = Run(options)
    run.say(f"{step_bytes / GB:.2f} GB a step, {3 * step_bytes / GB:.2f} GB of state")
    with data_folder(run.data, options.disk_gb and options.disk_gb * GB):
        try:
            (fleet if options.hosts else one_host).suffer_faults(run)
            run.say("passed")
            return 0
        except Stopped as reason:
            run.say(f"FAILED: {reason}")
            return 1
        except KeyboardInterrupt:
            run.say("interrupted")
            return 130
        finally:
            run.kill(run.processes)
            guard = run.guard
            checks = [(check["step"], check["wrong"]) for check in run.events("checked")]
            run.say(f"the step and the wrong elements of each worker's check: {checks}")
            run.say("hosts' buffers, GB: " + ", ".join(f"{used / GB:.2f}" for used in guard.peak_buffers.values()))
            run.say(f"at the peak, {guard.at_the_peak}")
            run.say(f"at most {guard.peak_memory / GB:.1f} GB of memory and {guard.peak_disk / GB:.1f} GB of disk")
            run.say(f"the machine's load: {statistics.mean(guard.loads or [0]):.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    sys.exit(main())
