"""A step that leaves work queued on the simulated accelerator, and what the checks take of that device."""

import contextlib
import time

import pytest
import torch
from torch import nn

import instep.torch
from instep.torch._checks import rehearsal

STEPS = 3


def move_average(way, average, weight, stream):
    """It returns before the device has written the average, as is sound in plain PyTorch."""
    stream.wait_stream(torch.fake.current_stream())
    with torch.no_grad(), torch.fake.stream(stream) if way == "stream" else contextlib.nullcontext():
        average.copy_(average.to("fake", non_blocking=True) + weight, non_blocking=True)


def leave_work_queued(way, front, until):
    import fake_accelerator

    model, stream = nn.ParameterList([torch.zeros(70_000).to("fake")]), torch.fake.Stream()
    average = torch.zeros(70_000).to("fake" if way == "stream" else "cpu")
    local = [fake_accelerator, stream]

    def follow(_):
        move_average(way, average, model[0], stream)

    def apply(update):
        model[0].data.sub_(1)
        follow(update)

    if front == "torch":
        optimizer, extra = torch.optim.SGD(model.parameters(), 1), {"average": average}
        job = instep.torch.join(model, optimizer, batch=1, extra_state=extra, on_apply=follow, local=local)
    else:
        job = instep.join({"average": average, "weight": model[0].data}, apply, batch=1, local=local)
    with job:
        for step in job.steps(until):
            model[0].sum().backward()
            step.advance()
    assert average.cpu().unique().tolist() == [-sum(range(until + 1))]
    assert not fake_accelerator.faults


@pytest.mark.parametrize(("way", "front"), [("host", "torch"), ("stream", "torch"), ("stream", "core")])
def test_apply_has_ended_only_when_every_stream_has(cluster, way, front):
    args = {"way": way, "front": front, "until": STEPS}
    cluster.finish(cluster.host(leave_work_queued, args=args, patience=120))


class Timed(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        self.began = time.time()
        for weight in self.param_groups[0]["params"]:
            weight.sub_(weight.grad)


def rehearse_a_large_state():
    import fake_accelerator

    rehearsal._MOST_BYTES = 0
    model = nn.ParameterList(torch.zeros(1 << 16).to("fake") for _ in range(8))
    optimizer, allocated = Timed(model.parameters(), {}), []
    optimizer.register_step_pre_hook(lambda *_: allocated.append(fake_accelerator.memory["allocated"]))
    with instep.torch.join(model, optimizer, batch=1, local=["began", allocated, fake_accelerator]) as job:
        for step in job.steps(2):
            sum(each.sum() for each in model).backward()
            step.advance()
    assert len(allocated) == 3 and max(allocated) < min(allocated) + (1 << 20)
    assert model[0].cpu().unique().tolist() == [-2]


def test_a_large_state_is_not_copied_on_its_device_to_check_a_clock(cluster):
    cluster.finish(cluster.host(rehearse_a_large_state, patience=120))


def test_gradients_that_a_cuda_graph_has_taken_back_are_not_read():
    """Under `mode="reduce-overhead"`, a later compiled call marks their storages in this way."""
    model = nn.Linear(8, 8)
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(3):
            model(torch.ones(1, 8)).sum().backward()
            storages = [each.grad.untyped_storage() for each in model.parameters()]
            step.advance()
            for storage in storages:
                torch._C._set_storage_data_ptr_access_error_msg(storage._cdata, "overwritten by a subsequent run")
    assert job.outcome == "finished"


def test_a_sparse_gradient_is_no_edit_if_its_sums_have_no_fixed_order(monkeypatch):
    """On CUDA, `to_dense` adds the rows of a repeated word in any order."""
    to_dense = torch.Tensor.to_dense

    def in_any_order(tensor):
        if tensor.is_sparse and not tensor.is_coalesced():
            order = torch.randperm(tensor._nnz())
            indices, values = tensor._indices()[:, order], tensor._values()[order]
            tensor = torch.sparse_coo_tensor(indices, values, tensor.shape, check_invariants=True)
        return to_dense(tensor)

    monkeypatch.setattr(torch.Tensor, "to_dense", in_any_order)
    torch.manual_seed(0)
    model = nn.Embedding(2, 4, sparse=True)
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1) as job:
        for step in job.steps(STEPS):
            (model(torch.arange(999) % 2) * torch.randn(999, 4)).sum().backward()
            step.advance()
    assert job.outcome == "finished"
