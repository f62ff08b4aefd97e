"""A fleet with a token has one host with `--processes 2`. Another machine, which is a network namespace here, lacks the
token.

It calls every port on which the host listens beyond loopback, with PyTorch's own `TCPStore` client. It reads the keys
of the running group, and stores 512 MiB there. Then one process of the group crashes once, which `--restarts` covers.
The client sets the keys that it has seen in each new launch.

Right: only holders of the token can read or steer the job. So the client reads no key, the worker doesn't grow by what
it sends, and the job goes on after the crash. Control: the client is told of no port.

It needs root, `unshare`, `nsenter` and `ip`.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import CONTROL, PROGRAMS, NotSetUp, expect, main, need, until

HOST, OTHER = "10.69.0.1", "10.69.0.2"
MEGABYTES = 512


def run(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        raise NotSetUp(f"{' '.join(map(str, command))}: {done.stderr}")


def other_machine(lab):
    """Returns the words that run a command there."""
    holder = lab.spawn("other", ["unshare", "--net", "sleep", "600"])
    need(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "a namespace")
    there = ["nsenter", "--target", holder.pid, "--net"]
    run("ip", "link", "add", "near", "type", "veth", "peer", "name", "far", "netns", holder.pid)
    for where, link, address in ([], "near", HOST), (there, "far", OTHER):
        run(*where, "ip", "address", "add", f"{address}/24", "dev", link)
        run(*where, "ip", "link", "set", link, "up")
    return there


def open_ports():
    """Those that listen on another address than loopback."""
    rows = [row.split() for table in ("tcp", "tcp6") for row in Path(f"/proc/net/{table}").read_text().splitlines()[1:]]
    ends = [row[1].split(":") for row in rows if row[3] == "0A"]
    return [int(port, 16) for address, port in ends if not address.endswith(("7F", "01000000"))]


def megabytes_of(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20


def scenario(lab):
    def tell_ports():
        (lab.folder / "ports.new").write_text(json.dumps([] if CONTROL else open_ports()))
        (lab.folder / "ports.new").rename(lab.folder / "ports")

    run("ip", "link", "set", "lo", "up")
    there = other_machine(lab)
    (lab.folder / "token").write_text(os.urandom(24).hex())
    lab.security = ["--token-file", lab.folder / "token"]
    lab.new_job("--store", lab.store)
    host = lab.host("h0", "--processes", 2, program="p6901_group.py")
    need(lambda: lab.newest() >= 10, "ten steps", 90)
    pids = {start["process"]: start["pid"] for start in lab.notes("starts")}
    before = megabytes_of(pids[0])
    tell_ports()
    lab.spawn("client", [*there, sys.executable, PROGRAMS / "p6901_client.py"], ADDRESS=HOST, MEGABYTES=MEGABYTES)
    need(lambda: lab.notes("listening"), "the client")
    until(lambda: lab.notes("read") or lab.notes("refused"), 10)
    growth = megabytes_of(pids[0]) - before

    os.kill(pids[1], signal.SIGKILL)
    time.sleep(1)
    goal = lab.newest() + 10
    until(lambda: tell_ports() or host.ended() or lab.newest() >= goal, 110)

    flaws = [f"read {len(note['keys'])} keys of the running group" for note in lab.notes("read")]
    if growth > MEGABYTES / 2:
        flaws.append(f"made its process 0 grow by {growth} MiB")
    if lab.newest() < goal:
        end = f"the host exited with {host.returncode}" if host.ended() else "no step followed for 110 s"
        flaws.append(f"wrote to {len(lab.notes('wrote'))} later launches, and {end}")
    expect(not flaws, "a client on another machine, without the token, " + ", ".join(flaws))


if os.geteuid() or not all(map(shutil.which, ["unshare", "nsenter", "ip"])):
    print("it needs root, unshare, nsenter and ip")
    sys.exit(2)
if "IN_OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
main(scenario)
