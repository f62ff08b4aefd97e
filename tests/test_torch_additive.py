"""Through two losses in one step, an additive PyTorch job has the weights of one plain process."""

import collections

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

import instep.data
import instep.torch
import through_losses
from harness import log
from through_losses import GLOBAL_BATCH, begin_pass, repeated, samples_of

CLIP = 0.05
MICRO_BATCH = 2
SHARD = 100_000


class Model(nn.Module):
    """Its buffer is the mean of the step's inputs, and only some samples use its last layer."""

    def __init__(self):
        super().__init__()
        self.first, self.second, self.rare = nn.Linear(3, 4), nn.Linear(4, 2), nn.Linear(4, 2)
        self.register_buffer("mean", torch.zeros(3))

    def forward(self, inputs, is_rare):
        hidden = self.first(inputs - self.mean).tanh()
        return self.second(hidden) + (0 if is_rare is None else self.rare(hidden) * is_rare)


def build(device="cpu"):
    torch.manual_seed(0)
    return Model().double().to(device)


def optimizer_of(model):
    return torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.9)


def data_set():
    def read(shard, start):
        log("opened", shard=shard, start=start)
        yield from range(SHARD * shard + start, SHARD * (shard + 1))

    return instep.data.Shards([SHARD] * 5, read, global_batch=GLOBAL_BATCH, micro_batch=MICRO_BATCH)


def tokens_of(items):
    return torch.tensor([item % 4 for item in items], dtype=torch.float64)


def inputs_of(items):
    return torch.tensor(items, dtype=torch.float64)[:, None].mul(torch.arange(1, 4)).sin()


def backward(model, items, size, *, skips_rare=True):
    device, total = model.mean.device, float(tokens_of(items).sum()) or 1
    for part in (items[start : start + size] for start in range(0, len(items), size)):
        is_rare = torch.tensor([[item % 50 == 1] for item in part], dtype=torch.float64)
        outputs = model(inputs_of(part).to(device), None if skips_rare and not is_rare.any() else is_rare.to(device))
        ((outputs - 1).square().sum(1) * tokens_of(part).to(device)).sum().div(total).backward()
    model.mean.copy_(tokens_of(items) @ inputs_of(items) / total)


def flat(model):
    whole = (each.full_tensor() if hasattr(each, "full_tensor") else each for each in model.state_dict().values())
    return [number for each in whole for number in each.cpu().flatten().tolist()]


def train(way):
    if way == "device":
        import fake_accelerator
    model = build("fake" if way == "device" else "cpu")
    if way in ("replicated", "sharded"):
        torch.distributed.init_process_group("gloo")
    if way == "sharded":
        torch.distributed.fsdp.fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (2,)))
    data, sizes = data_set(), {"global_batch": GLOBAL_BATCH, "micro_batch": MICRO_BATCH}
    with instep.torch.join(model, optimizer_of(model), clip_grad_norm=CLIP, additive=True, **sizes) as job:
        sampler = data.sampler(job)
        for step, items in sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list)):
            begin_pass(job, step)
            if items:
                step.weight = tokens_of(items).sum()
                backward(model, items, MICRO_BATCH, skips_rare=way == "alone")
            step.advance()
        log("result", step=job.applied, weights=flat(model), faults=fake_accelerator.faults if way == "device" else [])


def train_plainly(steps, way):
    model, data = build(), instep.data.Shards([SHARD] * 5, None, global_batch=GLOBAL_BATCH, micro_batch=MICRO_BATCH)
    optimizer = optimizer_of(model)
    for number in range(1, steps + 1):
        items = [SHARD * shard + index for shard, index in map(data.locate, samples_of(number))]
        backward(model, items, GLOBAL_BATCH, skips_rare=way == "alone")
        nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        optimizer.step()
        optimizer.zero_grad()
    return flat(model)


@pytest.mark.parametrize("way", ["alone", "device", "replicated", "sharded"])
def test_it_trains_as_one_plain_process_does_and_no_survivor_repeats_a_sample(cluster, way):
    processes = 2 if way in ("replicated", "sharded") else None
    passes = through_losses.run(cluster, train, {"way": way}, workers=3 if processes else 4, processes=processes)
    assert any(each.kept for each in passes)
    assert repeated(passes) == 0
    for result in cluster.events("result"):
        assert result.weights == pytest.approx(train_plainly(result.step, way), abs=1e-6)
        assert result.faults == []

    # A process opens a run of the data only when that is dealt to it anew, and keeps its own through a later pass.
    lanes, dealt = collections.defaultdict(set), collections.Counter()
    for each in cluster.events("pass"):
        own = {sample % GLOBAL_BATCH // MICRO_BATCH for sample in each.samples}
        lanes[each.pid, each.step] |= own
        dealt[each.pid] += len(own - lanes[each.pid, each.step - 1])
    opened = collections.Counter(each.pid for each in cluster.events("opened"))
    assert all(count <= dealt[pid] for pid, count in opened.items())


def test_local_steps_are_refused():
    model = build()
    options = {"local_steps": 2, "outer_optimizer": optimizer_of(model), "global_batch": 4}
    with pytest.raises(instep.UsageError, match="additive=True can't be used with local_steps="):
        instep.torch.join(model, optimizer_of(model), additive=True, **options)


def train_batch_norm(micro_batch, is_frozen):
    model = nn.Sequential(nn.Linear(3, 4), nn.BatchNorm1d(4))
    with instep.torch.join(model, optimizer_of(model), global_batch=4, micro_batch=micro_batch, additive=True) as job:
        model[1].train(not is_frozen)
        for step in job.steps(until=2):
            for inputs in inputs_of(step.samples).float().split(micro_batch or 4):
                model(inputs).square().mean().mul(len(inputs) / len(step.samples)).backward()
            step.advance()
            log("applied", step=job.applied)


def test_batch_norm_is_refused_before_the_first_step_if_a_pass_may_have_any_size(cluster):
    host = cluster.host(train_batch_norm, args={"micro_batch": None, "is_frozen": False})
    assert host.wait(240) != 0
    assert "the BatchNorm '1' normalizes over its batch" in host.output()
    assert not cluster.events("applied")


@pytest.mark.parametrize(("micro_batch", "is_frozen"), [(2, False), (None, True)])
def test_batch_norm_trains_in_micro_batches_or_frozen(cluster, micro_batch, is_frozen):
    cluster.finish(cluster.host(train_batch_norm, args={"micro_batch": micro_batch, "is_frozen": is_frozen}))
    assert cluster.events("applied")[-1].step == 2
