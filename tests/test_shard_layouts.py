"""A load restores the meshes, strides and shared memory of shards, for any number of processes, or they are refused."""

import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Shard

import instep
import instep.torch
from harness import log

pytestmark = pytest.mark.timeout(600)

BATCH = 6


def new_model(is_sharded):
    """Among three processes, some have one row of a tensor and some have none."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 2), nn.Linear(2, 1)).double()
    for module, name in [(model[2], "experts"), (model, "dense")] if is_sharded else []:
        fully_shard(module, mesh=mesh_named(name))
    return model


def mesh_named(name):
    return torch.distributed.init_device_mesh("cpu", (torch.distributed.get_world_size(),), mesh_dim_names=(name,))


class Views:
    """It reads and writes the weights through views from before `join`, and through those of its second step."""

    def __init__(self, model):
        self.weights = model.state_dict()
        # These begin as the weights themselves, and are then replaced.
        self.means = [each.detach() for each in model.parameters()]
        self.columns, self.flat, self.transposed = [], [], []

    def update(self, step):
        matrices = [each for each in self.weights.values() if each.dim() == 2]
        if step == 2:
            self.columns = [each[:, 1:] for each in matrices]
            self.flat = [each.view(*each.shape, 1) for each in matrices]
            self.transposed = [each.T.contiguous().T for each in matrices]
        self.means = [mean.lerp(weight, 0.25) for mean, weight in zip(self.means, self.weights.values(), strict=True)]
        for each in self.columns:
            each.mul_(0.99)
        for each, flat in zip(self.transposed, self.flat, strict=True):
            each.add_(flat[..., 0])

    def result(self):
        tensors = [*self.weights.values(), *self.means, *self.transposed]
        numbers = torch.cat([getattr(each, "full_tensor", each.detach)().flatten() for each in tensors]).tolist()
        return numbers, [each.is_contiguous() for each in self.transposed]


def backward(model, samples):
    inputs = (torch.tensor(samples).double()[:, None] * torch.arange(1, 5)).sin()
    (model(inputs)[:, 0] - inputs.sum(1)).square().mean().backward()


def train(until):
    torch.distributed.init_process_group("gloo")
    views = Views(model := new_model(is_sharded=True))
    options = {"extra_state": {"views": views}, "on_apply": lambda update: views.update(update.step)}
    with instep.torch.join(model, torch.optim.AdamW(model.parameters(), 0.01), global_batch=BATCH, **options) as job:
        for step in job.steps(until):
            backward(model, step.samples)
            step.advance()
    log("ended", step=until, result=views.result())


def test_views_of_shards_are_restored_for_any_number_of_processes(cluster):
    views = Views(model := new_model(is_sharded=False))
    optimizer, step = torch.optim.AdamW(model.parameters(), 0.01), 0
    for processes, until in (2, 3), (3, 5), (1, 7):
        host = cluster.host(train, args={"until": until}, processes=processes, dir=cluster.dir / "job", patience=300)
        cluster.finish(host)
        while step < until:
            optimizer.zero_grad()
            backward(model, range(step * BATCH, (step + 1) * BATCH))
            optimizer.step()
            views.update(step := step + 1)
        numbers, are_contiguous = views.result()
        results = [end.result for end in cluster.events("ended", step=until)]
        assert results == [[pytest.approx(numbers, abs=1e-12), are_contiguous]] * processes


def keep(what):
    torch.distributed.init_process_group("gloo")
    model, kept = new_model(is_sharded=True), {}

    def on_apply(_):
        weight = model[0].weight.detach()
        if what == "the local part":
            kept["it"] = weight.to_local()
        elif what == "a later row":
            kept["it"] = DTensor.from_local(weight.to_local()[1:], weight.device_mesh, [Shard(0)])
        elif what == "another mesh":
            kept["it"] = DTensor.from_local(weight.to_local().clone(), other, [Shard(0)])
        else:
            kept["it"] = weight

    other = mesh_named("other")
    options = {"extra_state": {"kept": kept}, "on_apply": on_apply, "local": [other]}
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=BATCH, **options) as job:
        for step in job.steps(3):
            backward(model, step.samples)
            step.advance()
            log("advanced", step=step.number)


@pytest.mark.parametrize(
    ("what", "words"),
    [
        ("the local part", '"extra/kept/it" and "model/0.weight" in the state share'),
        ("a later row", "share a shard's memory"),
        ("another mesh", "use the `device_mesh` of a parameter"),
    ],
)
def test_what_no_load_could_restore_is_refused_until_the_hint_is_followed(cluster, what, words):
    options = {"processes": 2, "dir": cluster.dir / "job", "patience": 300}
    host = cluster.host(keep, args={"what": what}, **options)
    assert host.wait(200) != 0 and words in host.output()
    assert not cluster.events("advanced", step=2)
    cluster.finish(cluster.host(keep, args={"what": "the shard"}, **options))
