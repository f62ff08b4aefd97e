"""With `step.weight`, the gradient of a mean over tokens is that of one plain process, however the texts are dealt."""

import pytest
import torch
from torch import nn

import instep.torch
from harness import log

CLIP = 0.05
STEPS = 8
EMPTY_STEP = 6


def build():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(3, 4), nn.Tanh(), nn.Linear(4, 1)).double()
    return model, torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.9, weight_decay=0.1)


def tokens(step, position):
    """Some texts have no tokens, and in one step none has any."""
    length = 0 if step == EMPTY_STEP else (40, 1, 0, 0, 7, 2, 19)[position % 7]
    return torch.randn(length, 3, dtype=torch.float64, generator=torch.Generator().manual_seed(position))


def flat(model):
    return nn.utils.parameters_to_vector(model.parameters()).tolist()


def train(way, global_batch):
    model, optimizer = build()
    wire_dtype = torch.bfloat16 if way == "bfloat16" else None
    options = {"global_batch": global_batch, "clip_grad_norm": CLIP, "wire_dtype": wire_dtype}
    with instep.torch.join(model, optimizer, **options) as job:
        for step in job.steps(until=STEPS):
            texts = [tokens(step.number, position) for position in step.samples]
            if texts:
                step.weight = torch.tensor([len(text) for text in texts]).sum()
                compute(way, model, texts, step.weight)
            if step.advance():
                log("step", number=step.number, norm=job.grad_norm, skipped=job.skipped)
    log("trained", parameters=flat(model))


def compute(way, model, texts, weight):
    if way == "accumulated":
        for text in texts:
            (model(text).square().sum() / weight).backward()
    elif way == "divided afterwards":
        model(torch.cat(texts)).square().sum().backward()
        for parameter in model.parameters():
            parameter.grad /= weight
    else:
        model(torch.cat(texts)).square().mean().backward()


@pytest.mark.parametrize(
    ("way", "global_batch", "tolerance"),
    [("whole", 2, 1e-9), ("accumulated", 5, 1e-9), ("divided afterwards", 5, 1e-9), ("bfloat16", 5, 5e-3)],
)
def test_three_workers_train_and_clip_as_one_plain_process_does(cluster, way, global_batch, tolerance):
    cluster.run(train, hosts=1, workers=3, args={"way": way, "global_batch": global_batch}, patience=600)
    model, optimizer = build()
    for number in range(1, STEPS + 1):
        texts = [tokens(number, position) for position in range((number - 1) * global_batch, number * global_batch)]
        if any(map(len, texts)):
            compute("whole", model, texts, None)
        norm = float(nn.utils.clip_grad_norm_(model.parameters(), CLIP))
        optimizer.step()
        optimizer.zero_grad()
        found = [(event.norm, event.skipped) for event in cluster.events("step", number=number)]
        assert found == [(pytest.approx(norm, abs=2 * tolerance), False)] * 3
    assert [event.parameters for event in cluster.events("trained")] == [pytest.approx(flat(model), abs=tolerance)] * 3


def test_a_step_without_weight_leaves_the_statistics_of_normalisation_alone():
    model = nn.BatchNorm1d(2)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=4) as job:
        for step in job.steps(until=1):
            step.weight = 0
            model(torch.randn(4, 2)).sum().backward()
            step.advance()
    assert model.running_var.tolist() == [1, 1]
