"""A job on one machine is backed up at step 30, and is killed after step 100. The operator asks what the backup
holds, with `instep recover --dir` and no --accept-data-loss, and then exports from both directories.

Today: the export exits with 0 and writes step 30, with no warning, although step 100 is whole.

Right: `instep recover` alone changes nothing (D58), and the export has the newest snapshot (docs/operations.md).

Cause: the leader that `start_unless_running` (crates/cli/src/decide.rs) starts writes a fence of a later term into the
backup, as in 3203. `look_at` (saved_data/mod.rs) believes the record with the highest id, and passes in silence over
another whose committed steps it lacks.

Control: there is no dry run.
"""

from lib_1501 import COUNTED, keep_dry_runs_in, read_export

from harness import CONTROL, expect, instep, kill, main, need, pause, wake


def scenario(lab):
    keep_dry_runs_in(lab)
    machine = lab.alone("job", "--keep-every", 10, program=COUNTED)
    lab.hold([machine], 30)
    need(lambda: lab.status(machine).get("snapshot") == 30, "the snapshot of step 30")
    pause(machine)
    lab.back_up("job")
    wake(machine)
    lab.release([machine])
    need(lambda: lab.newest() > 102, "the snapshot of step 100")
    kill(machine)

    backup, out = ("--dir", lab.folder / "job.backup"), lab.folder / "out"
    if not CONTROL:
        check = instep("recover", *backup, seconds=60)
        need(lambda: check.returncode == 0, f"the dry run: {check.stderr[-200:]}", 0)
    export = instep("export", "--dir", lab.folder / "job", *backup, "--out", out)
    is_newest = export.returncode == 0 and read_export(out)[1][0] >= 100
    expect(is_newest, f"the export lacks the newest snapshot, and exited with {export.returncode}: {export.stderr}")


main(scenario)
