"""The scenarios in attacks/ whose bugs are still open. Each is expected to fail, and is a known issue in the README.

The marks are not strict, since some scenarios can pass by luck. `make attacks` runs these and all the others.
"""

import subprocess
import sys
from pathlib import Path

import pytest

OPEN: dict[int, str] = {}
"""What a user would see, by the scenario's number."""

ALONE = {306, 307}
"""They need gigabytes of disk or memory, and a quiet machine."""

LIMIT_S = 660
SCENARIOS = {int(path.name.split("_")[0]): path for path in Path(__file__).with_name("attacks").glob("[0-9]*_*.py")}


class ScenarioFailed(Exception):
    """The job did something that it must not do, or failed to do something that it must."""


def case(number):
    marks = [pytest.mark.xfail(reason=OPEN[number], raises=ScenarioFailed)]
    marks += [pytest.mark.alone] if number in ALONE else []
    return pytest.param(SCENARIOS[number], id=SCENARIOS[number].stem, marks=marks)


@pytest.mark.scenario
@pytest.mark.timeout(LIMIT_S + 60)
@pytest.mark.parametrize("path", [case(number) for number in OPEN])
def test_scenario(path):
    with subprocess.Popen([sys.executable, "-B", path], stdout=subprocess.PIPE, text=True) as process:
        try:
            output = process.communicate(timeout=LIMIT_S)[0]
        except subprocess.TimeoutExpired:
            process.terminate()
            raise ScenarioFailed(f"it did not end in {LIMIT_S} s") from None
    if process.returncode == 2:
        pytest.skip(f"it could not be set up: {output.strip()}")
    if process.returncode == 1:
        raise ScenarioFailed(output.strip())
    assert process.returncode == 0, output
