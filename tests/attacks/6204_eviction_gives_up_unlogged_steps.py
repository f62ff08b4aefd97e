"""Under `--save-every`, an operator evicts both hosts while the store doesn't answer for 20 s, and then starts a new
host.

An eviction loses no work, and has no deadline as a notice has. So the job must go on after the last step that the hosts
had taken, and they must leave unless a command has failed. The control has no outage.
"""

import threading
import time

import stores
from harness import CONTROL, ENVIRONMENT, expect, instep, main, need, pause, until, wake

OUTAGE = 20


def scenario(lab):
    bucket = stores.Bucket(lab)
    server = lab.processes[-1]
    ENVIRONMENT["AWS_ENDPOINT"] = f"http://{bucket.address}"
    lab.new_job("--store", stores.URL, "--save-every", 100)
    hosts = lab.hosts(2, program="p6201_worker.py", BYTES=400_000)
    need(lambda: len(lab.status().get("members", [])) == 2 and lab.status()["agreed"] >= 150, "150 steps")
    if not CONTROL:
        pause(server)
    end_of_outage = threading.Timer(0 if CONTROL else OUTAGE, wake, [server])
    end_of_outage.start()
    agreed = lab.status()["agreed"]
    codes = [instep("evict", host.name, "--join", lab.address, seconds=70).returncode for host in hosts]
    end_of_outage.join()
    until(lambda: all(host.ended() for host in hosts), 30)
    time.sleep(2)
    new = lab.host("new", program="p6201_worker.py", BYTES=400_000)
    need(lambda: lab.notes("applied", [new]), "the new host to take a step")
    first = lab.notes("applied", [new])[0]["step"]
    expect(
        first > agreed,
        f"both commands exited with {codes} and the hosts with {[host.returncode for host in hosts]}, "
        f"and the job went back from step {agreed} to step {first - 1}",
    )
    expect(any(codes) or until(lambda: all(host.ended() for host in hosts), 30), "an evicted host has not left")


main(scenario)
