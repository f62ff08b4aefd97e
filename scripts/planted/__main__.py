"""`make planted`: exits 1 unless the code as it is passes, and every bug is caught by those who must catch it."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .bugs import BUGS
from .edits import Bug
from .judges import Finding, drill, play_scripts, simulate
from .scratch import PROGRAMS, ROOT, Scratch, edited

CONTROL = "control"
WORKLOADS = list(dict.fromkeys(bug.workload for bug in BUGS if bug.workload))
SCRIPTS = [bug.script for bug in BUGS if bug.script]


def arguments() -> argparse.Namespace:
    names = [CONTROL, *(bug.name for bug in BUGS)]
    parser = argparse.ArgumentParser(prog="planted", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME", help=", ".join(names))
    parser.add_argument("--seeds", type=int, default=1000, help="of the simulator, from 0")
    parser.add_argument("--threads", type=int, default=2, help="of the simulator, which runs beside a drill")
    # Lets the run work without root, and saves a drill of 8 to 14 s for each bug. It is off because the drill's checker
    # then goes untested. Turn it on without root. See journal/planted-bugs.md.
    parser.add_argument("--no-drills", action="store_true", help="their cuts and power losses need root")
    # Shows whether random seeds also catch the bugs that are left to scripts. It is off because those sweeps take time
    # and decide nothing. Turn it on after a change to the simulator's faults. The gain was not measured. See
    # journal/planted-bugs.md.
    parser.add_argument("--all-sweeps", action="store_true", help="also for bugs that only a script must catch")
    parser.add_argument("--out", type=Path, default=ROOT / "out/planted", help="where logs and reports go")
    return parser.parse_args()


def cell(finding: Finding | None, wanted: bool | None) -> tuple[str, bool]:
    """What to print, and whether that is all right. `wanted` is `None` if either verdict will do."""
    if finding is None:
        return "not run", True
    fine = finding.caught is not None and wanted in (None, finding.caught)
    return finding.text if fine else f"**WRONG: {finding.text}**", fine


def programs_for(bug: Bug, args: argparse.Namespace) -> list[str]:
    """The code as it is has a control for each drill, and only the first of those is also simulated."""
    is_first_control = not bug.edits and bug.workload == WORKLOADS[0]
    is_needed = {
        "instep-sim": ("simulator" in bug.caught_by or args.all_sweeps) if bug.edits else is_first_control,
        "scripts": bug.script is not None or is_first_control,
        "instep": bug.workload is not None and not args.no_drills,
    }
    return [program for program in PROGRAMS if is_needed[program]]


def judge(bug: Bug, folder: Path, args: argparse.Namespace) -> bool:
    """Prints the bug's row of the table."""
    programs = programs_for(bug, args)
    with ThreadPoolExecutor(1) as beside:
        sweeping = beside.submit(simulate, folder, args.seeds, args.threads) if "instep-sim" in programs else None
        drilled = drill(folder, bug.workload) if bug.workload and "instep" in programs else None
    played = play_scripts(folder, [bug.script] if bug.script else SCRIPTS) if "scripts" in programs else None
    findings = [sweeping.result() if sweeping else None, played, drilled]
    must_catch = ["simulator" in bug.caught_by, bug.script is not None, "drill" in bug.caught_by]
    wanted = [(must or None) if bug.edits else False for must in must_catch]
    cells = [cell(finding, verdict) for finding, verdict in zip(findings, wanted, strict=True)]
    sweep, script, checker = (text for text, _ in cells)
    print(f"| {bug.name} | {sweep} | {script} | {bug.workload or 'none'} | {checker} |", flush=True)
    for program in PROGRAMS:
        (folder / program).unlink(missing_ok=True)
    return all(fine for _, fine in cells)


def main() -> int:
    args = arguments()
    controls = [Bug(CONTROL, [], workload) for workload in (WORKLOADS[:1] if args.no_drills else WORKLOADS)]
    bugs = [bug for bug in controls + BUGS if bug.name in args.only]
    try:
        changes = [edited(bug.edits) for bug in bugs]
    except LookupError as error:
        raise SystemExit(f"error: {error}") from None
    scratch = Scratch(ROOT / "target/planted")
    print("| bug | the sweep found | scripts that failed | drill | the checker found |")
    print("| --- | --- | --- | --- | --- |", flush=True)
    # A drill mostly waits, so two builds are judged while the next is made.
    with ThreadPoolExecutor(2) as judges:
        rows, are_all_built = [], True
        for bug, change in zip(bugs, changes, strict=True):
            folder = args.out.resolve() / (bug.name if bug.edits else f"{CONTROL}-{bug.workload}")
            folder.mkdir(parents=True, exist_ok=True)
            if scratch.build(change, folder, programs_for(bug, args)):
                rows.append(judges.submit(judge, bug, folder, args))
            else:
                print(f"| {bug.name} | **WRONG: the build failed; see {folder / 'build.log'}** | | | |", flush=True)
                are_all_built = False
    return 0 if all(row.result() for row in rows) and are_all_built else 1


sys.exit(main())
