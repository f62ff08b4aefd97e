"""Trains a model that is large enough for pinned results through a kill, a join, an abort and a NaN, on a GPU.

    instep run --workers 2 --dir job -- python same_bits.py EMPTY_FOLDER [bf16]

It must end with plain PyTorch's bits. Both workers compute the same gradient, whose mean is exact.
DEVICE=fake uses tests/fake_accelerator.py, from PYTHONPATH.
"""

import collections
import contextlib
import os
import sys
import threading
import time

import torch
from torch import nn

import instep.torch
from instep.torch._devices import snapshot_copy, uploads

DEVICE, STEPS, SPOILT = os.environ.get("DEVICE", "cuda"), int(os.environ.get("STEPS", 100)), 7
WIRE = torch.bfloat16 if "bf16" in sys.argv else None
WIDTH, ROWS = (2048, 8192) if DEVICE == "cuda" else (768, 2)
if DEVICE == "fake":
    import fake_accelerator  # noqa: F401


def build():
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(6))).to(DEVICE)
    return model, torch.optim.AdamW(model.parameters(), fused=DEVICE == "cuda" or None)


def backward(model, number):
    x = torch.randn(2, WIDTH, generator=torch.Generator().manual_seed(number)).repeat(ROWS // 2, 1).to(DEVICE)
    (model(x).sin().mean() * (float("nan") if number == SPOILT else 1)).backward()


def count(owner, name):
    function = getattr(owner, name)

    def counted(*args):
        counts[name, "in the loop" if threading.current_thread() is threading.main_thread() else "beside it"] += 1
        return function(*args)

    setattr(owner, name, counted)


def is_first(what):
    with contextlib.suppress(FileExistsError):
        os.mkdir(f"{sys.argv[1]}/{what}")
        return True


counts, sizes = collections.Counter(), []
count(uploads.Uploader, "_upload"), count(snapshot_copy.SnapshotCopy, "read"), count(snapshot_copy, "_cloned")
model, optimizer = build()
note = lambda receipt: sizes.append(len(receipt.members))  # noqa: E731
with instep.torch.join(model, optimizer, batch=1, clip_grad_norm=0.1, wire_dtype=WIRE, on_commit=note) as job:
    for step in job.steps(STEPS):
        is_aborted = step.number == 5 and is_first("aborted")
        backward(model, -1 if is_aborted else step.number)
        time.sleep(0.3 if sizes[-1:] == [1] or is_aborted else 0)
        if step.number >= 12 and sizes[-1:] == [2] and is_first("killed"):
            os.kill(os.getpid(), 9)
        step.abort() if is_aborted else step.advance()
plain, optimizer = build()
for number in sorted(set(range(1, STEPS + 1)) - {SPOILT}):
    backward(plain, number)
    for each in plain.parameters():
        each.grad = each.grad.to(WIRE or torch.float32).float()
    nn.utils.clip_grad_norm_(plain.parameters(), 0.1)
    optimizer.step()
    optimizer.zero_grad()
is_same = all(
    torch.equal(ours.cpu(), theirs.cpu()) for ours, theirs in zip(model.parameters(), plain.parameters(), strict=True)
)
print(f"RESULT the same bits: {is_same}; steps by members {dict(collections.Counter(sizes))}; {dict(counts)}")
sys.exit(0 if is_same else 1)
