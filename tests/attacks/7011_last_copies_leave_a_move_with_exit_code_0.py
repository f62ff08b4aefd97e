"""A job's store loses its snapshot and takes no more data, so the operator moves the job. The new store takes the
commit records and then answers SlowDown to every piece. The whole state is now only on the hosts' disks. Every host
gets a notice, and the coordinator is lost once their workers have left.

Right: a host that takes one of the last copies of an unfinished job away never exits with 0 (fleet.md), since a script
releases its machine on that code. In the control the new store takes the pieces.
"""

import time

from harness import CONTROL, INSTEP, expect, instep, kill, main, need, until
from lib_1501 import COUNTED
from stores import SLOW_DOWN, Bucket


def is_put_of(folder, method, path):
    return method == "PUT" and f"/{folder}/" in path


def scenario(lab):
    bucket = Bucket(lab)
    old, new, records = bucket.gateway(), bucket.gateway(), []
    new_url = new.url.replace("bucket/job", "bucket/moved")

    def refuse_pieces(method, path):
        if is_put_of("records", method, path):
            records.append(path)
        return SLOW_DOWN if is_put_of("data", method, path) and records and not CONTROL else None

    new.fault = refuse_pieces
    coordinator = lab.new_job("--store", old.url)
    hosts = lab.hosts(2, program=COUNTED, SIZE=200_000)
    need(lambda: all(lab.newest([host]) > 20 for host in hosts), "both hosts to train")
    old.fault = lambda method, path: SLOW_DOWN if is_put_of("data", method, path) else None
    time.sleep(0.5)
    for path in (bucket.folder / "job/data").iterdir():
        if path.stat().st_size > 300_000:
            path.unlink()
    lab.spawn("move", [INSTEP, "store", "--join", lab.address, new_url])
    need(lambda: records, "the job to have moved", 70)
    time.sleep(8)

    for host in hosts:
        host.terminate()
    until(lambda: all("told to leave" in host.log() or host.ended() for host in hosts), 15)
    kill(coordinator)
    until(lambda: all(host.ended() for host in hosts), 60)
    codes = [host.poll() for host in hosts]
    if 0 in codes:
        out = "--allow-older", "--out", lab.folder / "out.safetensors"
        is_saved = any(instep("export", "--store", url, *out).returncode == 0 for url in (new_url, old.url))
        said = [line for line in hosts[0].log().splitlines() if "keep this disk" in line][-1:]
        expect(
            is_saved,
            f"the hosts have exited with {codes}, and neither store has any state of the job. One said: {said}",
        )


main(scenario)
