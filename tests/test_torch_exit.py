"""The adapter must not touch a tensor while the interpreter shuts down, since PyTorch then aborts the process."""

import subprocess
import sys

import pytest

pytest.importorskip("torch")

PROGRAM = """
import torch
import instep.torch

model = torch.nn.Linear(3, 3)
job = instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1)
steps = job.steps()  # As a progress bar keeps it.
for step in steps:
    model(torch.ones(1, 3)).sum().backward()
    step.commit()
    break
"""


@pytest.mark.parametrize(("ending", "code"), [("job.close()", 0), ("", 0), ("raise ValueError", 1)])
def test_a_program_that_keeps_its_iterator_to_the_end_exits_with_its_own_code(ending, code):
    run = subprocess.run([sys.executable, "-c", PROGRAM + ending], capture_output=True, text=True, timeout=120)
    assert run.returncode == code and "Exception ignored" not in run.stderr, run.stderr
