"""A load puts each tensor back on its own device, which `fake_accelerator.py` stands in for."""

import pytest
import torch
from torch import nn

import instep.torch
from harness import log


class Late:
    """It makes its tensors in the first step: a vector in host memory, and a number on the model's device."""

    def __init__(self):
        self.values = {}

    def update(self, weight):
        for name, value in {"host": weight.cpu(), "norm": weight.norm()}.items():
            assert self.values.setdefault(name, value.clone()).device == value.device
            self.values[name].lerp_(value, 0.1)


class LateWithAStateDict(Late):
    def state_dict(self):
        return dict(self.values)

    def load_state_dict(self, state):
        self.values = dict(state)


def train(until, table, head, fused=None):
    import fake_accelerator  # noqa: F401

    model = nn.ModuleList([nn.Embedding(10, 4).to(table), nn.Linear(4, 2).to(head)])
    optimizer = torch.optim.AdamW(model.parameters(), fused=fused)
    extra_state = {"attributes": Late(), "part": LateWithAStateDict()}

    def on_apply(_):
        for part in extra_state.values():
            part.update(model[1].weight.detach())

    with instep.torch.join(model, optimizer, batch=1, extra_state=extra_state, on_apply=on_apply) as job:
        for step in job.steps(until):
            model[1](model[0](torch.arange(3).to(table)).to(head)).square().sum().backward()
            step.advance()
    log("ended", step=job.applied)


def move(until, device):
    import fake_accelerator  # noqa: F401

    model = nn.Linear(4, 2).to(device)
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            model(torch.ones(4, device=device)).square().sum().backward()
            step.advance()
    log("ended", count_on=optimizer.state[model.weight]["step"].device.type)


def run(cluster, program, **args):
    host = cluster.host(program, args=args, dir=cluster.dir / "job", patience=120)
    assert host.wait(240) == 0 and "anew" not in host.output()


@pytest.mark.parametrize(("table", "head"), [("cpu", "fake"), ("fake", "cpu"), ("fake", "fake")])
def test_moments_and_late_tensors_come_back_on_their_devices(cluster, table, head):
    for until in 3, 6:
        run(cluster, train, until=until, table=table, head=head)
    cluster.env |= {"INSTEP_TORCH_ANY_KERNELS": "1"}
    run(cluster, train, until=9, table="cpu", head="cpu")
    assert [event.step for event in cluster.events("ended")] == [3, 6, 9]


def test_a_fused_optimizer_moves_between_kinds_of_machine(cluster):
    cluster.env |= {"INSTEP_TORCH_ANY_KERNELS": "1"}
    devices = ["cpu", "fake", "cpu"]
    for number, device in enumerate(devices, 1):
        run(cluster, move, until=3 * number, device=device)
    assert [event.count_on for event in cluster.events("ended")] == devices


@pytest.mark.parametrize("captured_in", [0, 2])
def test_a_pass_that_writes_into_old_gradients_as_a_cuda_graph_does_is_refused(captured_in):
    model, captured = nn.Linear(4, 2), []

    def backward(number):
        if number <= captured_in:
            model(torch.ones(4)).square().sum().backward()
            captured[:] = [parameter.grad.numpy() for parameter in model.parameters()]
        else:
            for gradient in captured:
                gradient[...] = number

    backward(0)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        with pytest.raises(instep.UsageError, match="CUDA graph"):
            for step in job.steps(5):
                backward(step.number)
                step.advance()
        assert job.applied == captured_in
