"""As 6803, but the token files are in a folder that is called `certificates`. Their S3 server is away for 12 s.

Right: a read waits for a bucket that is away (data.md), so the hosts finish the job. The control's folder is `web`.
"""

import os
import shutil
import time

import numpy as np

from harness import CONTROL, INSTEP, NotSetUp, expect, free_address, kill, main, need, until

UNTIL, FOLDER = 100, "web" if CONTROL else "certificates"


def case(lab):
    if not (server := shutil.which("s3_server") or shutil.which("s3_server", path=os.path.abspath(".tools/bin"))):
        raise NotSetUp("s3_server is neither on PATH nor in ./.tools/bin")
    folder, address = lab.folder / "s3/bucket" / FOLDER, free_address()
    folder.mkdir(parents=True)
    for file in range(4):
        np.save(folder / f"{file}.npy", np.repeat(1000 * file + np.arange(1000, dtype=np.uint16), 2048))
    keys = {"AWS_ENDPOINT": f"http://{address}", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
    s3 = lab.spawn("s3", [server, address, lab.folder / "s3"])
    coordinator = "--listen", lab.address, "--dir", lab.folder / "coordinator", "--store", "s3://bucket/job"
    lab.spawn("coordinator", [INSTEP, "coordinator", *coordinator], **keys)
    lab.operate("init")
    files = f"s3://bucket/{FOLDER}/*.npy"
    hosts = lab.hosts(2, program="p6803_bucket.py", FILES=files, UNTIL=UNTIL, **keys)
    need(lambda: all(lab.newest([host]) >= 20 for host in hosts), "both hosts to train")
    kill(s3)
    time.sleep(12)
    lab.spawn("s3", [server, address, lab.folder / "s3"])
    until(lambda: all(host.ended() for host in hosts), 90)
    errors = [line for line in hosts[0].log().splitlines() if line.startswith("OSError")]
    expect(
        [host.poll() for host in hosts] == [0, 0] and lab.newest() == UNTIL,
        f"the hosts ended with {[host.poll() for host in hosts]} after step {lab.newest()} of {UNTIL}. The first had "
        f"{len(errors)} times {errors[0][:70] if errors else 'no error'}",
    )


main(case)
