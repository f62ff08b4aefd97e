"""Trains a small Llama on real text over capped links, with plain averaging or DiLoCo. It needs root, `ip` and `tc`.

    python thin_links.py run plain.json
    python thin_links.py run diloco.json --local-steps 100
    python thin_links.py plot loss.png plain.json diloco.json

Each of four hosts has a network namespace, whose link to a private bridge is capped both ways. The store is a folder,
and is not capped. Goodput is the share of the time that a worker spends on forward and backward passes and local steps.
"""

import argparse
import contextlib
import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HOSTS, BATCH, EVALUATE_EVERY, HELD_OUT = 4, 16, 100, 512
COORDINATOR = "10.0.0.1:7000"
INSTEP = str(Path(sys.executable).with_name("instep"))


def work(args: argparse.Namespace) -> None:
    sys.path.append(str(Path(__file__).resolve().parents[2] / "examples/transformer"))
    import torch
    from language_model import build, mean_loss, passages

    import instep.torch

    def evaluate(items: range) -> dict[str, float]:
        with torch.no_grad():
            return {"loss": float(mean_loss(model, held_out[items.start : items.stop])) * len(items) / HELD_OUT}

    rows = passages()[torch.randperm(len(passages()), generator=torch.Generator().manual_seed(0))]
    held_out, rows = rows[:HELD_OUT], rows[HELD_OUT:]
    model, optimizer, scheduler = build(args.steps)
    outer = torch.optim.SGD(model.parameters(), args.outer_rate, momentum=args.outer_momentum, nesterov=True)
    options = {"local_steps": args.local_steps, "outer_optimizer": outer} if args.local_steps else {}
    curve, seconds, useful, shuffle = [], 0.0, 0.0, instep.torch.Shuffle(len(rows))
    with instep.torch.join(model, optimizer, scheduler=scheduler, clip_grad_norm=1.0, batch=BATCH, **options) as job:
        ended = None
        for step in job.steps(args.steps):
            began = time.perf_counter()
            mean_loss(model, rows[list(map(shuffle, step.samples))]).backward()
            time.sleep(max(0, began + args.compute_ms / 1000 - time.perf_counter()))
            computed = time.perf_counter()
            is_taken = step.advance()
            is_local = step.number % (args.local_steps or 1) != 0
            useful += (time.perf_counter() if is_local else computed) - began
            seconds += time.perf_counter() - (ended or began)
            if is_taken and step.number % EVALUATE_EVERY == 0:
                curve.append(
                    {"samples": step.number * HOSTS * BATCH, "seconds": seconds} | job.evaluate(evaluate, HELD_OUT)
                )
            ended = time.perf_counter()
    name = f"DiLoCo, {args.local_steps} local steps" if args.local_steps else "plain averaging"
    if os.environ["HOST"] == "0":
        Path(args.files[0]).write_text(json.dumps({"name": name, "curve": curve}))
        print(f"{name}: goodput {useful / seconds:.3f}, {seconds:.1f} s, loss {curve[-1]['loss']:.3f}")


def add_machine(host: int, mbit: int, stack: contextlib.ExitStack) -> list[str]:
    """Makes a network namespace with a capped link to the bridge. Returns the prefix for a command in it."""
    holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    stack.enter_context(holder)
    holder.stdin.write(b"\n")
    holder.stdout.read(1)
    inside = f"nsenter --target {holder.pid} --net"
    cap = f"root tbf rate {mbit}mbit burst 32k latency 200ms"
    shell(
        f"ip link add name port{host} type veth peer name eth0 netns {holder.pid}",
        f"ip link set dev port{host} master switch up",
        f"tc qdisc add dev port{host} {cap}",
        f"{inside} ip address add 10.0.0.{host + 2}/24 dev eth0",
        f"{inside} ip link set dev eth0 up",
        f"{inside} ip link set dev lo up",
        f"{inside} tc qdisc add dev eth0 {cap}",
    )
    return inside.split()


def shell(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def run_in_namespace(args: argparse.Namespace) -> None:
    shell("ip link add name switch type bridge", "ip address add 10.0.0.1/24 dev switch")
    shell("ip link set dev switch up", "ip link set dev lo up")
    os.environ["INSTEP_TOKEN"] = secrets.token_hex()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        machines = [add_machine(host, args.mbit, stack) for host in range(HOSTS)]
        Path(folder, "store").mkdir()
        settings = [f"--listen={COORDINATOR}", f"--store=file://{folder}/store", f"--min-workers={HOSTS}"]
        processes = [subprocess.Popen([INSTEP, "coordinator", f"--dir={folder}/coordinator", *settings])]
        try:
            subprocess.run([INSTEP, "init", f"--join={COORDINATOR}"], check=True, stdout=subprocess.DEVNULL)
            for host, inside in enumerate(machines):
                flags = [f"--join={COORDINATOR}", f"--dir={folder}/{host}"]
                command = [INSTEP, "run", "--workers=1", *flags, "--", sys.executable, __file__, "work", *sys.argv[2:]]
                processes.append(
                    subprocess.Popen(inside + command, env=os.environ | {"HOST": str(host), "OMP_NUM_THREADS": "1"})
                )
            if any(host.wait() for host in processes[1:]):
                sys.exit("a host has failed")
        finally:
            for process in processes:
                process.kill()
                process.wait()


def run(_: argparse.Namespace) -> None:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "run_in_namespace", *sys.argv[2:]])


def plot(args: argparse.Namespace) -> None:
    from matplotlib import pyplot

    figure, panels = pyplot.subplots(1, 2, figsize=(9, 3.5), sharey=True, layout="constrained")
    for panel, axis in zip(panels, ("samples", "seconds"), strict=True):
        for result in (json.loads(Path(file).read_text()) for file in args.files[1:]):
            panel.plot(*([point[key] for point in result["curve"]] for key in (axis, "loss")), label=result["name"])
        panel.set_xlabel(axis)
    panels[0].set_ylabel("loss on held-out text")
    panels[1].legend()
    figure.savefig(args.files[0], dpi=90)


ACTIONS = {action.__name__: action for action in (run, plot, run_in_namespace, work)}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("action", choices=ACTIONS, metavar="{run,plot}")
parser.add_argument("files", nargs="+")
parser.add_argument("--mbit", type=int, default=60)
parser.add_argument("--compute-ms", type=int, default=0, help="pad each step's compute to this, for a busy machine")
parser.add_argument("--steps", type=int, default=1000)
parser.add_argument("--local-steps", type=int)
parser.add_argument("--outer-rate", type=float, default=0.8)
parser.add_argument("--outer-momentum", type=float, default=0.5)
arguments = parser.parse_args()
ACTIONS[arguments.action](arguments)
