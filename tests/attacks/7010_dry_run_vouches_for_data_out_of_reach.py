"""A job's hosts are lost with their disks. One bit of its snapshot rots in the store, or the store refuses every read
of data while it still lists them. The operator asks `instep store NEW --dry-run`.

Right: the command doesn't say that the job's data can be reached while an export from that store fails. It may fail, or
name the loss. The control's store is sound.
"""

import time

from harness import CONTROL, expect, instep, kill, main
from lib_1501 import keep_dry_runs_in
from stores import Bucket


def dry_run_after(lab, harm):
    keep_dry_runs_in(lab)
    bucket = Bucket(lab)
    way = bucket.gateway()
    lab.new_job("--store", way.url)
    hosts = lab.hosts(2, FROZEN=1_000_000)
    lab.advance(hosts, 20)
    kill(*hosts)
    lab.lose("h0", "h1")
    time.sleep(3)
    if not CONTROL:
        harm(bucket, way)
    time.sleep(15)

    dry_run = instep("store", "--join", lab.address, lab.store, "--dry-run", "--timeout", 40, seconds=70)
    expect(dry_run.returncode != 124, "a dry run with `--timeout 40` has not ended in 70 s")
    export = instep("export", "--store", way.url, "--out", lab.folder / "out.safetensors", seconds=20)
    expect(
        not CONTROL or dry_run.returncode == export.returncode == 0,
        f"a command failed: {dry_run.stderr}{export.stderr}",
    )
    expect(
        export.returncode == 0 or "nothing would be given up" not in dry_run.stdout.lower(),
        f"the dry run says: {dry_run.stdout} The export says: {export.stderr[:160]}",
    )


def flip_a_bit(bucket, way):
    for path in (bucket.folder / "job/data").iterdir():
        if len(data := bytearray(path.read_bytes())) > 400_000:
            data[len(data) // 2] ^= 1
            return path.write_bytes(data)


def refuse_reads(bucket, way):
    way.fault = lambda method, path: (403, "AccessDenied") if method == "GET" and "/data/" in path else None


def damaged(lab):
    dry_run_after(lab, flip_a_bit)


def unreadable(lab):
    dry_run_after(lab, refuse_reads)


main(damaged, unreadable)
