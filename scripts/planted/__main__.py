"""`make planted`: exits 1 unless the code as it is passes, and every bug is caught by those who must catch it."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .bugs import BUGS, Bug
from .judges import Finding, drill, simulate
from .scratch import PROGRAMS, ROOT, Scratch, edited

CONTROL = "control"


def arguments() -> argparse.Namespace:
    names = [CONTROL, *(bug.name for bug in BUGS)]
    parser = argparse.ArgumentParser(prog="planted", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME", help=", ".join(names))
    parser.add_argument("--seeds", type=int, default=1000, help="of the simulator, from 0")
    parser.add_argument("--threads", type=int, default=2, help="of the simulator, which runs beside a drill")
    parser.add_argument("--no-drills", action="store_true", help="their cuts and power losses need root")
    parser.add_argument("--out", type=Path, default=ROOT / "out/planted", help="where logs and reports go")
    return parser.parse_args()


def cell(finding: Finding | None, wanted: bool | None) -> tuple[str, bool]:
    """What to print, and whether that is all right. `wanted` is `None` if either verdict will do."""
    if finding is None:
        return "not run", True
    fine = finding.caught is not None and wanted in (None, finding.caught)
    return finding.text if fine else f"**WRONG: {finding.text}**", fine


def judge(bug: Bug, folder: Path, args: argparse.Namespace) -> bool:
    """Prints the bug's row of the table."""
    with ThreadPoolExecutor(1) as beside:
        simulating = beside.submit(simulate, folder, args.seeds, args.threads)
        drilled = None if args.no_drills else drill(folder, bug.workload)
    simulated = simulating.result()
    wanted = [False if not bug.edits else who in bug.caught_by or None for who in ("simulator", "drill")]
    (left, left_fine), (right, right_fine) = cell(simulated, wanted[0]), cell(drilled, wanted[1])
    print(f"| {bug.name} | {left} | {bug.workload} | {right} |", flush=True)
    for program in PROGRAMS:
        (folder / program).unlink()
    return left_fine and right_fine


def main() -> int:
    args = arguments()
    controls = [Bug(CONTROL, [], workload) for workload in dict.fromkeys(bug.workload for bug in BUGS)]
    bugs = [bug for bug in controls + BUGS if bug.name in args.only]
    try:
        changes = [edited(bug.edits) for bug in bugs]
    except LookupError as error:
        raise SystemExit(f"error: {error}") from None
    scratch = Scratch(ROOT / "target/planted")
    print("| bug | the simulator found | drill | the checker found |\n| --- | --- | --- | --- |", flush=True)
    # A drill mostly waits, so two builds are judged while the next is made.
    with ThreadPoolExecutor(2) as judges:
        rows = []
        for bug, change in zip(bugs, changes, strict=True):
            folder = args.out.resolve() / (bug.name if bug.edits else f"{CONTROL}-{bug.workload}")
            folder.mkdir(parents=True, exist_ok=True)
            scratch.build(change, folder)
            rows.append(judges.submit(judge, bug, folder, args))
    return 0 if all(row.result() for row in rows) else 1


sys.exit(main())
