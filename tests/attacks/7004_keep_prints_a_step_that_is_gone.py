"""A job with a store is stopped. The store then loses the last snapshot, or damages it, and the operator runs `instep
keep`.

Right: a step that the command prints can be exported from then on (going-back.md). It may fail instead.
The control's store is sound.
"""

import time

from harness import CONTROL, NotSetUp, expect, instep, main, need


def keep_after(lab, harm):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(2)
    lab.warm_up(hosts)
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
    slices = list((lab.folder / "store").rglob(f"*-s{lab.newest()}-*"))
    if not slices:
        raise NotSetUp("the store has no snapshot of the last step")
    for path in [] if CONTROL else slices:
        harm(path)
    time.sleep(10)

    keep = instep("keep", "--join", lab.address, "--timeout", 20, seconds=40)
    expect(keep.returncode != 124, "`instep keep --timeout 20` has not ended in 40 s")
    if keep.returncode:
        return expect(not CONTROL, f"`instep keep` failed: {keep.stderr}")
    step = keep.stdout.strip()
    export = instep(
        "export", "--join", lab.address, "--step", step, "--out", lab.folder / "kept.safetensors", seconds=40
    )
    status = lab.status()
    expect(
        export.returncode == 0,
        f"`instep keep` printed step {step}, status lists {status.get('kept')} as kept with the warnings "
        f"{status.get('warnings')}, and the export says: {export.stderr[:200]}",
    )


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def lost(lab):
    keep_after(lab, lambda path: path.unlink())


def damaged(lab):
    keep_after(lab, flip_a_bit)


main(lost, damaged)
