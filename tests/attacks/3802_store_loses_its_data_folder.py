"""Three hosts train with a `file://` store. The store loses its folder `data` with all that is in it, as after
`rm -r`. Its commit records stay, so the share is plainly mounted, and every member runs on with the state.

Today: the job commits nothing further, since nobody makes the folder again. A bucket that loses the same objects is
repaired in seconds.

Right: lost objects are found and replaced from the hosts (D41), in a `file://` store as in a bucket (D171).

Cause: crates/storage/src/store/directory.rs takes any missing folder for a share that is not mounted, although
`records` is "the one that says that the store exists". Only `create_folders` makes `data`.

Control: the same objects are lost, and the empty folder stays.
"""

from harness import CONTROL, main, pause, wake


def scenario(lab):
    store = lab.folder / "store"
    coordinator = lab.new_job("--store", f"file://{store}")
    hosts = lab.hosts(3)
    lab.warm_up(hosts)

    pause(coordinator, *hosts)
    (store / "data").rename(lab.folder / "lost")
    if CONTROL:
        (store / "data").mkdir()
    wake(coordinator, *hosts)

    for _ in range(3):  # Steps that were saved before the loss may still get their receipts.
        lab.expect_progress("after the store lost its data")


main(scenario)
