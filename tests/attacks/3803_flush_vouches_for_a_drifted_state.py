"""Three members train. In step 20, one bit of one member's weights flips. After that step, each asks `job.flush()`
before it publishes its weights, as docs/api.md advises. In the second case step 20 is kept, so its snapshot is saved
with the right hash.

Today: the drifted member gets `True`, and publishes weights that the job never had. The drift is found only when step
21 is voted on, and nothing takes the answer back.

Right: `flush` "returns `False` if the state is not the job's" (docs/api.md, D4), and drift is found at once among three
members (D16).

Cause: `poll_flush` in crates/protocol/src/worker waits for the commit alone. The end of a loop also waits until the
worker's hash has been compared.

Control: no bit flips.
"""

import numpy as np

from harness import CONTROL, expect, main, need


def play(lab, *flags):
    lab.new_job("--store", lab.store, "--min-workers", 3, *flags)
    paths = [lab.folder / f"h{index}.npy" for index in range(3)]
    drifted = None if CONTROL else paths[0]
    program = "p3803_drifts_and_flushes.py"
    hosts = [lab.host(path.stem, program=program, OUT=path, DRIFTS=int(path == drifted)) for path in paths]
    need(lambda: all(host.poll() == 0 for host in hosts), "the job's end", 120)
    need(lambda: any(path.exists() for path in paths), "published weights", 0)

    for path in paths:
        if path.exists():
            values = np.unique(np.load(path)).tolist()
            expect(values == [20], f"flush let {path.stem} publish the weights {values}, and step 20 has only 20")


def by_log(lab):
    play(lab)


def kept_step(lab):
    play(lab, "--keep-every", 20)


main(by_log, kept_step)
