"""A group's job that 0.3.0 has stopped, or that was killed under it, replays with its saved hashes and goes on.

The release's own build begins each job, so the saved hashes are those of this processor.
"""

import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

import instep.torch
from harness import await_flag, log, wait_until
from harness.cluster import command_for
from released_archives import Release

pytestmark = pytest.mark.timeout(600)

RELEASE = Release("9aeb2be8", "").checkout / ".venv/bin"
BATCH, SAVED = 4, 4


class Average(nn.Module):
    """It holds the model too, as that of `ema_pytorch` does, so the state has each weight twice."""

    def __init__(self, model):
        super().__init__()
        self.model = model
        self.means = nn.ParameterList(nn.Parameter(each.detach().clone(), False) for each in model.parameters())

    @torch.no_grad()
    def update(self, _=None):
        for mean, weight in zip(self.means, self.model.parameters(), strict=True):
            mean.lerp_(weight, 0.25)


def parts(meshes):
    """The first two layers are tied, and the second process has no rows of the last."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3), nn.Tanh(), nn.Linear(3, 1)).double()
    model[1].weight = model[0].weight
    for module, name in zip([model[3], model], meshes, strict=False):
        fully_shard(module, mesh=torch.distributed.init_device_mesh("cpu", (2,), mesh_dim_names=(name,)))
    return model, torch.optim.AdamW(model.parameters(), 0.01), Average(model)


def backward(model, samples):
    inputs = (torch.tensor(samples).double()[:, None] * torch.arange(1, 4)).sin()
    (model(inputs)[:, 0] - inputs.sum(1)).square().mean().backward()


def numbers_of(average):
    tensors = [getattr(each, "full_tensor", each.detach)() for each in average.state_dict().values()]
    return torch.cat([each.flatten() for each in tensors]).tolist()


def train(meshes, until=None):
    torch.distributed.init_process_group("gloo")
    model, optimizer, average = parts(meshes)

    def on_apply(update):
        average.update()
        log("applied", step=update.step, replayed=update.replayed)

    # The release can't load a weight of a second mesh twice.
    options = {"extra_state": {"average": average.means if len(set(meshes)) > 1 else average}, "on_apply": on_apply}
    with instep.torch.join(model, optimizer, global_batch=BATCH, **options) as job:
        for step in job.steps(until):
            backward(model, step.samples)
            if step.advance() and step.number == SAVED and until is None and job.flush():
                log("saved")
                await_flag("go")
    log("ended", step=job.applied, numbers=numbers_of(average))


def without_instep(steps):
    model, optimizer, average = parts([])
    for step in range(steps):
        optimizer.zero_grad()
        backward(model, range(step * BATCH, (step + 1) * BATCH))
        optimizer.step()
        average.update()
    return numbers_of(average)


@pytest.mark.parametrize(
    ("meshes", "ending"),
    [([], "killed"), ([], "stopped"), (["all", "all"], "killed"), (["experts", "dense"], "stopped")],
    ids=lambda value: value if isinstance(value, str) else f"{len(set(value))} meshes",
)
def test_the_job_goes_on(cluster, meshes, ending):
    job = cluster.dir / "job"
    flags = ["--dir", str(job), "--processes", "2", "--patience", "300", "--save", "log"]
    program = [str(RELEASE / "python"), *command_for(train, {"meshes": meshes})[-2:]]
    old = cluster.spawn("release", [str(RELEASE / "instep"), "run", "--workers", "1", *flags, "--", *program])
    cluster.wait_events("saved", 2, timeout=200)
    if ending == "killed":
        old.kill()
    else:
        stop = cluster.spawn("stop", [str(RELEASE / "instep"), "stop", "--dir", str(job)])
        wait_until(lambda: "an operator stopped the job" in old.output(), "the leader to hear of the stop")
        cluster.flag("go")
        assert stop.wait(200) == old.wait(200) == 0
    last = max(event.step for event in cluster.events("applied")) + 3
    cluster.forget(lambda _: True)

    cluster.finish(cluster.host(train, args={"meshes": meshes, "until": last}, processes=2, dir=job, patience=300))
    assert bool(cluster.events("applied", step=SAVED, replayed=True)) == (ending == "killed")
    assert [end.numbers for end in cluster.events("ended")] == [pytest.approx(without_instep(last), abs=1e-12)] * 2
