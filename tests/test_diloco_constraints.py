"""Under DiLoCo, the loop and an evaluation change a weight that the forward pass changes too."""

import copy

import pytest
import torch
from torch import nn

import instep.torch
from test_diloco import weights
from test_torch_released_programs import LOCAL, Renormalized

ROWS = torch.arange(60).view(-1, 3)
LAYERS = {
    "table": lambda: nn.Embedding(60, 7, max_norm=1.0),
    "bfloat16": lambda: nn.Embedding(60, 7, max_norm=1.0, dtype=torch.bfloat16),
    "bag": lambda: nn.EmbeddingBag(60, 7, max_norm=1.0, norm_type=1),
    "hand-written": lambda: Renormalized(60, 7),
    "compiled": lambda: torch.compile(Renormalized(60, 7), backend="eager"),
}
pytestmark = [pytest.mark.parametrize("layer", LAYERS), pytest.mark.filterwarnings("ignore:.*global hooks")]


def train_in_two_stages(layer, between):
    torch.manual_seed(0)
    model = LAYERS[layer]()
    options = LOCAL | {"on_apply": lambda _: next(model.parameters()).data.mul_(2)}
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.5), batch=1, **options) as job:
        for until in 4, 8:
            for step in job.steps(until):
                model(ROWS).sum().backward()
                step.advance()
            if until == 4:
                between(model)
    return weights(model)


def evaluate(model):
    for rows in ROWS[:5], ROWS[:9], ROWS[:9]:
        model(rows)


@pytest.mark.parametrize("is_evaluated", [False, True])
def test_the_loops_change_between_the_jobs_steps_is_refused(layer, is_evaluated):
    def change(model):
        if is_evaluated:
            evaluate(model)
        next(model.parameters()).data[1, 2] = 0
        if is_evaluated:
            evaluate(model)

    with pytest.raises(instep.UsageError, match="weight was changed outside the local steps"):
        train_in_two_stages(layer, change)
    assert not nn.modules.module._global_forward_hooks


def test_an_evaluation_changes_no_result_even_with_borrowed_weights(layer):
    def evaluate_twice(model):
        evaluate(model)
        own = copy.deepcopy(model.state_dict())
        nn.init.normal_(next(model.parameters()))
        evaluate(model)
        model.load_state_dict(own)
        evaluate(model)

    assert train_in_two_stages(layer, evaluate_twice) == train_in_two_stages(layer, lambda _: None)
