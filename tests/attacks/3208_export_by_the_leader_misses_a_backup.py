"""A job's store is backed up at step 30. After step 60, the store and the disks are lost, and the backup is restored.
The coordinator runs on, and the operator saves what is left with `instep export --join --allow-older`.

Today: the command fails, since the snapshot of step 60 is missing. It also does with the `--store` that its hint names.

Right: `--allow-older` writes the newest snapshot that is whole, also with `--join` (docs/operations.md, D160).

Cause: `Found::all_states` (crates/cli/src/saved_data/older.rs) reads the store's older records only if `Route::store`
gives one, which it never does with `--join`.

Control: the command has only `--store`.
"""

from lib_1501 import COUNTED, read_export

from harness import CONTROL, expect, instep, main, need, pause, wake


def scenario(lab):
    coordinator = lab.new_job("--store", lab.store)
    need(lab.host("h0", program=COUNTED, UNTIL=30).ended, "step 30")
    pause(coordinator)
    lab.back_up("store")
    wake(coordinator)
    need(lab.host("h0", program=COUNTED, UNTIL=60).ended, "step 60")
    lab.lose("h0")
    pause(coordinator)
    lab.restore("store")
    wake(coordinator)

    leader, out = () if CONTROL else ("--join", lab.address), lab.folder / "out"
    export = instep("export", *leader, "--store", lab.store, "--allow-older", "--out", out)
    expect(export.returncode == 0, f"the export misses the restored snapshot: {export.stderr[-200:]}")
    expect(read_export(out)[1][0] == 30, "the export is not of step 30")


main(scenario)
