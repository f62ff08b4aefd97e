"""Compares ways to shorten a GPU's step, which one job takes in turns. It needs root, to give threads their priority back.

    python benchmarks/gpu/variants.py --variants base idle apart --turns 3

For each it prints the step, and how long each kind of thread ran and waited for a core. It has run only on a CPU.
"""

import argparse
import collections
import ctypes
import gzip
import json
import os
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

CORES = sorted(os.sched_getaffinity(0))
BULK = "instep-lane", "instep-data", "instep-sweeper", "instep-chore", "instep-log", "instep-slices"
ALL = "base", "idle", "nice", "saving", "slice", "apart", "eight", "idle+pause", "idle+lean", "idle+nosum"
libc = ctypes.CDLL(None)


def schedule(thread, policy=os.SCHED_OTHER, niceness=0, slice_ns=0, cores=CORES):
    libc.syscall(314, thread, struct.pack("IIQiIQQQ", 48, policy, 0, niceness, 0, slice_ns, 0, 0), 0)
    os.sched_setaffinity(thread, cores)


def threads():
    """Of this worker and of the agent that started it."""
    for process in os.getpid(), os.getppid():
        for task in Path(f"/proc/{process}/task").iterdir():
            try:
                name = (task / "comm").read_text().strip()
                ran, waited, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:
                ran = waited = 0
                if not task.exists():
                    continue
            number, is_own = int(task.name), process == os.getpid()
            if is_own and name not in BULK:
                name = "main" if number == process else "autograd" if "autograd" in name else "worker's others"
            yield number, name, is_own, ran, waited


def arrange(variant):
    for number, name, is_own, *_ in threads():
        how = {}
        if name in BULK:
            how = {"policy": os.SCHED_IDLE} if "idle" in variant else {"niceness": 10} if "nice" in variant else {}
            if "saving" in variant and name != "instep-lane":
                how = {"policy": os.SCHED_IDLE}
            if "apart" in variant:
                how["cores"] = CORES[3:] or CORES
            if "eight" in variant and name == "instep-lane":
                how["cores"] = CORES[-8:]
        elif not is_own:
            continue
        elif "slice" in variant:
            how = {"slice_ns": 300_000}
        try:
            schedule(number, **how)
        except OSError:
            pass


def work(options, out):
    import torch

    from gpu import worker
    from instep.torch._devices import pinning, snapshot_copy, transfers, uploads
    from instep.torch._gradients import checksums

    run, variant, counts = worker.Run(options, out), set(), collections.Counter()
    names = ["base"] * options["warm_up"]
    run.schedule = [options["sequences"][0]] * len(names)
    for size in options["sequences"]:
        for turn in range(options["turns"]):
            order = options["variants"][:: -1 if turn % 2 else 1]
            names += [name for name in order for _ in range(options["steps"])]
        run.schedule += [size] * (len(names) - len(run.schedule))
    is_calm, seen = threading.Event(), threading.local()
    is_calm.set()

    def wrap(owner, name, before=None):
        function = getattr(owner, name)

        def call(*arguments, **more):
            if before:
                before()
            start = time.perf_counter()
            try:
                return function(*arguments, **more)
            finally:
                counts[name] += 1
                counts[name + " s"] += time.perf_counter() - start

        setattr(owner, name, call)

    def before_a_slice():
        if getattr(seen, "variant", None) != variant:
            seen.variant = set(variant)
            schedule(0, os.SCHED_IDLE if variant & {"idle", "saving"} else os.SCHED_OTHER, 10 * ("nice" in variant))
        if "pause" in variant:
            is_calm.wait(0.3)

    plain_checksum, plain_poll, constant = checksums.of_any, transfers.Sender._publish, []

    def checksum(gradient):
        if "nosum" not in variant:
            return plain_checksum(gradient)
        constant[:] = constant or [torch.zeros(2, device=gradient.device)]
        return constant[0]

    def publish(self, *arguments):
        # Larger buckets mean fewer events, and fewer turns of the publishing thread at the interpreter lock.
        transfers._BUCKET_BYTES = (96 if "lean" in variant else 32) << 20
        plain_poll(self, *arguments)

    checksums.of_any, transfers.Sender._publish = checksum, publish
    wrap(snapshot_copy.SnapshotCopy, "read", before_a_slice)
    wrap(pinning.PinnedMemory, "_register")
    wrap(transfers.Sender, "send", is_calm.clear)
    wrap(uploads.Uploader, "preview")
    wrap(uploads.Uploader, "take", is_calm.set)
    wrap(checksums, "of_any")
    compute, write, extra, last = run.compute, run.write, {}, {}

    def name_of(number):
        return names[min(number, len(names)) - 1] if number > 0 else None

    def compute_as_told(number):
        is_first = name_of(number) != name_of(number - 1)
        extra[number - 1] = {"variant": name_of(number - 1), "counts": dict(counts)}
        extra[number - 1]["is_first"] = name_of(number - 1) != name_of(number - 2)
        counts.clear()
        if is_first:
            now, spent = {it[0]: it for it in threads()}, collections.defaultdict(lambda: [0, 0])
            for thread, name, _, ran, waited in now.values():
                spent[name][0] += (ran - last.get(thread, [0] * 5)[3]) / 1e6
                spent[name][1] += (waited - last.get(thread, [0] * 5)[4]) / 1e6
            last.update(now)
            extra[number - 1]["threads"] = spent
            variant.clear()
            variant.update(name_of(number).split("+"))
            arrange(variant)
            # That time belongs to the first step of the turn, which is left out.
            mark, run.mark = run.mark, lambda: (setattr(run, "mark", mark), began)[1]
        compute(number)

    def timed_compute(number):
        nonlocal began
        if name_of(number) != name_of(number - 1):
            began = run.mark()
        compute_as_told(number)

    began = None
    run.compute, run.write = timed_compute, lambda line: write(line | extra.pop(line.get("number"), {}))
    run.in_a_job()


def report(lines, options):

    print("warm-up, s:", *(f"{line['seconds']:.2f}" for line in lines[: options.warm_up]))
    median = statistics.median
    for size in options.sequences:
        for name in options.variants:
            every = [it for it in lines[options.warm_up :] if (it.get("sequences"), it.get("variant")) == (size, name)]
            own = [it for it in every if not it["is_first"]]
            if not own:
                continue
            ms = lambda some: f"{1e3 * median(it['seconds'] for it in some):.0f} x{len(some)}" if some else "-"
            grown = [it for it in own if it["counts"].get("_register")]
            drained = [it for it in own if it["counts"].get("read") and it not in grown]
            calm = [it for it in own if it not in grown and it not in drained]
            parts = "/".join(f"{1e3 * median(it['parts'][index] for it in own):.0f}" for index in range(3))
            python = "/".join(
                f"{1e3 * median(it['counts'].get(key + ' s', 0) for it in own):.0f}"
                for key in ("send", "preview", "of_any")
            )
            turns = [it["threads"] for it in every if "threads" in it]
            spent = " ".join(
                f"{kind[-8:]} "
                + "/".join(
                    f"{sum(it.get(kind, (0, 0))[index] for it in turns) / max(1, len(turns) * options.steps):.0f}"
                    for index in (0, 1)
                )
                for kind in ("main", "autograd", "worker's others", "instep-lane", "instep-data")
            )
            print(
                f"{size} {name}: mean {1e3 * statistics.mean(it['seconds'] for it in own):.0f}, calm {ms(calm)}, "
                f"drain {ms(drained)}, growth {ms(grown)}; parts {parts}; py {python}; {spent}"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sequences", type=int, nargs="+", default=[9, 4])
    parser.add_argument("--variants", nargs="+", default=ALL)
    parser.add_argument("--steps", type=int, default=6, help="in each turn")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--warm-up", type=int, default=30)
    parser.add_argument("--size", default="1.3b")
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--scratch", default="/dev/shm")
    parser.add_argument("--keep", required=True, help="a file for every step's record")
    parser.add_argument("--timeout", type=float, default=260)
    parser.add_argument("--flags", default="")
    options = parser.parse_args()
    from gpu.step_ratio import has_finished

    with tempfile.TemporaryDirectory(dir=options.scratch) as folder, tempfile.TemporaryDirectory() as built:
        out, library = Path(folder, "steps"), Path(built, "drop_writes.so")
        out.touch()
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "drop_writes.c", "-o", library], check=True)
        environment = {"LD_PRELOAD": str(library), "DROP_WRITES_IN": f"{folder}/job", "DROP_WRITES_IF": f"{out}.joined"}
        settings = json.dumps(vars(options) | {"passes": 1, "profile": True, "bf16": False})
        command = ["instep", "run", "--workers", "1", "--dir", f"{folder}/job", "--restarts", "0", "--patience", "120"]
        command += [*options.flags.split(), "--", sys.executable, __file__, "--worker", settings, str(out)]
        with subprocess.Popen(command, env=os.environ | environment, stdin=subprocess.DEVNULL) as process:
            deadline = time.monotonic() + options.timeout
            while process.poll() is None and time.monotonic() < deadline and not has_finished(out):
                time.sleep(0.2)
            process.kill()
        Path(options.keep).write_bytes(gzip.compress(out.read_bytes(), 3))
        report([json.loads(line) for line in out.read_text().split("\n")[:-1]], options)


if __name__ == "__main__":
    work(json.loads(sys.argv[2]), Path(sys.argv[3])) if sys.argv[1:2] == ["--worker"] else main()
