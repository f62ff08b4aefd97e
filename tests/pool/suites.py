"""What there is to run. Each suite names the Makefile's targets that it needs, and makes its tasks."""

import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from .batches import Selection
from .task import ROOT, Place, Task, Usage
from .usage import NEW_SCENARIO, Records

ATTACKS = ROOT / "tests/attacks"
QUICK_S = 2
MAKE = ["make", "--no-print-directory", "--keep-going"]
OLDEST = [
    "tests/test_transformers.py",
    "tests/test_lightning.py",
    "tests/test_trainers_together.py",
    "tests/test_other_libraries.py::test_the_accelerate_example_trains_one_model",
    "tests/test_streams.py::test_a_resume_reads_and_maps_only_its_present_chunk[json]",
    "tests/test_streams.py::test_any_stages_give_the_streams_own_items_wherever_it_is_opened[parquet]",
]


@dataclass
class Suite:
    needs: Sequence[str] = ()
    tasks: Callable[[Records], list[Task]] = lambda records: []
    """They start when the needs of all suites are built."""
    at_once: Sequence[str] = ()
    """Targets that need only Rust, and so start beside the others' needs."""


def make(target: str) -> Task:
    return Task(f"make {target}", [*MAKE, target])


def command(records: Records, name: str, words: list[str], place: Place = Place.SHARED) -> Task:
    key = f"commands::{name}"
    return Task(key, words, place, records.get(key) or Usage(60, 4, 3))


def scenario(records: Records, number: str) -> Task:
    key = f"scenarios::{number}"
    return Task(key, [sys.executable, str(ATTACKS / "run.py"), number], Place.SHARED, records.get(key) or NEW_SCENARIO)


def listed_scenarios() -> list[str]:
    """Those that are the test of a fix, and those of open bugs, which must fail as expected."""
    lines = [line for name in ("guards.txt", "open_bugs.txt") for line in (ATTACKS / name).read_text().splitlines()]
    return sorted({line.split()[0] for line in lines if line[:1].isdigit()})


def oldest(records: Records) -> list[Task]:
    """The integrations with the oldest transformers, Accelerate and Lightning that they support."""
    environment = {"PYTHONPATH": f"{ROOT}/.venv/oldest-trainers"}
    return [Selection(OLDEST, "oldest ", ["-p", "no:huggingface_hub"], environment).listing(records)]


def deploy(records: Records) -> list[Task]:
    files = [str(file.relative_to(ROOT)) for file in sorted(ROOT.glob("tests/deploy/test_*.py"))]
    return [Selection([file for file in files if not file.endswith("/test_install.py")]).listing(records)]


def judge(records: Records) -> list[Task]:
    return [command(records, "judge", [sys.executable, "verification/promises/check.py", "--self-test"])]


def rust(records: Records) -> list[Task]:
    """They are short, and keep deadlines of 300 ms."""
    return [command(records, "rust", [*MAKE, "test-rust"], Place.ALONE)]


MINIO = ["tests/minio/test_minio.py", "tests/minio/test_long_run.py"]
SUITES = {
    "lint": Suite(["lint-tools"], lambda records: [make("lint-python")], ["lint-rust"]),
    "rust": Suite(["tools"], rust, ["build-rust-tests"]),
    "sim": Suite(at_once=["test-sim"]),
    "python": Suite(["test-tools"], lambda records: [Selection(["tests"]).listing(records)]),
    "scenarios": Suite(["test-tools"], lambda records: [scenario(records, number) for number in listed_scenarios()]),
    "judge": Suite(["test-tools"], judge),
    "oldest": Suite(["test-tools", "oldest-trainers"], oldest),
    "minio": Suite(["minio-tools"], lambda records: [Selection(MINIO).listing(records)]),
    "pythons": Suite(["pythons"], lambda records: [Selection(["tests/pythons/test_pythons.py"]).listing(records)]),
    "deploy": Suite(["deploy-tools"], deploy),
}


def check(base: str, also: list[str]) -> list[Suite]:
    """The quick check. `also` has further files of tests, and numbers of scenarios."""
    changed = [*git("diff", "--name-only", "--merge-base", base), *git("ls-files", "--others", "--exclude-standard")]
    numbers = {Path(file).name.partition("_")[0] for file in changed if ROOT / Path(file).parent == ATTACKS}
    numbers = numbers & set(listed_scenarios()) | set(filter(str.isdigit, also))

    def tasks(records: Records) -> list[Task]:
        def wants(test: str, place: Place) -> bool:
            file, usage = test.partition("::")[0], records.get(test)
            is_named = file in also or file.startswith("tests/test_released_")
            return place is Place.SHARED and (is_named or not usage or usage.seconds < QUICK_S)

        return [
            Selection(["tests"], wants=wants).listing(records),
            command(records, "rust units", [*MAKE, "test-rust-units"]),
            *(scenario(records, number) for number in sorted(numbers)),
        ]

    return [SUITES["lint"], Suite(["test-tools"], tasks, ["build-rust-tests", "test-sim-sample"])]


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def first_tasks(suites: list[Suite], records: Records) -> list[Task]:
    """One call of `make` builds all needs, since several would race for the same files."""
    needs = list(dict.fromkeys(need for suite in suites for need in suite.needs))
    tasks = [make(target) for suite in suites for target in suite.at_once]
    if needs:
        later = [task for suite in suites for task in suite.tasks(records)]
        words = [*MAKE, "--jobs", "--output-sync=target", *needs]
        tasks.insert(0, Task(f"make {' '.join(needs)}", words, then=lambda folder: later))
    return tasks
