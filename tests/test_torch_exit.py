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


FREED = """
import gc, weakref
import torch
import instep.torch

def train():
    model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.BatchNorm1d(8))
    optimizer = torch.optim.AdamW(model.parameters())
    with instep.torch.join(model, optimizer, batch=1, on_commit=lambda receipt: None) as job:
        for step in job.steps(3):
            model(torch.randn(4, 8)).sum().backward()
            step.advance()
    return list(map(weakref.ref, [model, optimizer, model[0].weight, optimizer.state[model[0].weight]["exp_avg"]]))

references = train()
gc.collect()
assert [each() for each in references] == [None] * 4
"""


def test_a_closed_job_keeps_neither_its_model_nor_its_optimizer():
    subprocess.run([sys.executable, "-c", FREED], check=True, timeout=120)


LATE_COLLECTIVE = """
import atexit, sys, time
import instep

# It is registered before those of PyTorch, and so runs after them.
@atexit.register
def gather_last():
    # Gloo's thread frees the tensors after its copy, and this one keeps the interpreter's lock from it.
    sys.setswitchinterval(100)
    torch.distributed.all_gather([torch.empty(1 << 22)], torch.ones(1 << 22), async_op=True)
    until = time.monotonic() + 1
    while time.monotonic() < until:
        pass

class SlowShutdown:
    def __del__(self, sleep=time.sleep):
        sleep(1)

slow = SlowShutdown()
import torch
torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
"""


def test_a_thread_of_gloo_that_frees_a_tensor_late_does_not_abort_the_process():
    subprocess.run([sys.executable, "-c", LATE_COLLECTIVE], check=True, timeout=120)


def test_a_thread_that_never_rests_does_not_keep_the_process_from_exiting():
    endless = "threading.Thread(target=hashlib.pbkdf2_hmac, args=['sha256', b'', b'', 2**31 - 1], daemon=True).start()"
    subprocess.run([sys.executable, "-c", f"import hashlib, threading, instep; {endless}"], check=True, timeout=60)
