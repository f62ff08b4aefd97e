"""No clock has to be right, also where a store has a clock of its own. These run scenarios 207 and 901."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ATTACKS = Path(__file__).with_name("attacks")


@pytest.mark.skipif(shutil.which("cc") is None, reason="the wrong clock is a library that needs a C compiler")
@pytest.mark.parametrize("scenario", ["207_clock_ahead_of_the_share.py", "901_wrong_clock_and_a_bucket.py"])
def test_a_job_goes_on_although_its_clock_differs_from_the_stores(scenario):
    run = subprocess.run([sys.executable, "-B", ATTACKS / scenario], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
