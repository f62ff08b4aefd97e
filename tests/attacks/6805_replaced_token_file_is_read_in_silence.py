"""A job reads four token files in a bucket. While it runs, they are written again under the same names, as a second run
of the tokenizer does. They have the same rows and sizes as before, but the rows are shuffled among the files.

Today: a worker compares the files only when it opens them. It goes on in the new ones at the old offsets, so the pass
has about a quarter of the rows twice and lacks as many, and the host exits with 0. A worker that starts later is
refused.

Right: "other shards" get `StateMismatch` before the step is agreed (D208), or any other error comes before a row of the
new files is committed. Or each row is trained once all the same (D116).

Control: the files are left alone.
"""

import collections

import numpy as np

from harness import CONTROL, expect, main, need
from lib_6805 import Bucket

ROWS, UNTIL = 2000, 250


def write(folder, rows):
    for file, part in enumerate(np.split(rows.astype(np.uint16), 4)):
        np.save(folder / "draft.npy", np.repeat(part, 2048))
        (folder / "draft.npy").rename(folder / f"web/{file}.npy")


def case(lab):
    folder = lab.folder / "bucket"
    (folder / "web").mkdir(parents=True)
    write(folder, np.arange(ROWS))
    settings = Bucket(folder).settings | {"FILES": "s3://bucket/web/*.npy", "UNTIL": UNTIL, "HOLD": UNTIL // 2}
    host = lab.alone("h", program="p6803_bucket.py", **settings)
    need(lambda: lab.newest() == UNTIL // 2, "half of the pass")
    if not CONTROL:
        write(folder, np.random.default_rng(0).permutation(ROWS))
    (lab.folder / "flag.go").touch()
    need(host.ended, "the host to end", 90)
    counts = collections.Counter(first for receipt in lab.notes("receipts") for first, _ in receipt["items"])
    twice = sum(count > 1 for count in counts.values())
    expect(not twice, f"exit code {host.returncode}: {twice} of {ROWS} rows were trained twice")
    expect(host.returncode == 0 or not CONTROL, "the host failed")


main(case)
