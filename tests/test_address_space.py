"""A process can run any number of jobs, one after another."""

import subprocess
import sys

FOUR_JOBS = """
import numpy as np, instep, re
for _ in range(4):
    with instep.join({"w": np.zeros(1)}, lambda update: None, batch=1) as job:
        for step in job.steps(until=1):
            step.advance()
    print(re.search(r"VmSize:\\s*(\\d+)", open("/proc/self/status").read())[1])
"""


def test_a_job_that_is_closed_gives_its_addresses_back(tmp_path):
    kib = subprocess.check_output([sys.executable, "-c", FOUR_JOBS], cwd=tmp_path, timeout=100).split()
    assert int(kib[-1]) - int(kib[0]) < 16 << 20
