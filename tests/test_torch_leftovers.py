"""A step may not read a module's attribute that an earlier step has left, such as a dropout rate or `training`."""

import copy

import pytest
import torch
from torch import nn

import instep.torch
from harness import local_rank, log
from in_process import Killed, run_here

LAST = 8


class Habits:
    """Each layer has another. Each works its attributes out from the step's number."""

    def __init__(self):
        names = "once frozen decaying for_a_while later in_each_step put_back evaluated for_an_epoch".split()
        self.layers = nn.ModuleDict({name: nn.Dropout(0.5) for name in names})

    def before_an_epoch(self):
        self.layers.for_an_epoch.train()

    def before_forward(self, number):
        layers = self.layers
        layers.once.p = 0.25
        layers.frozen.eval()
        layers.for_a_while.train(number >= 5)
        if number <= 6:
            layers.for_an_epoch.eval()
        if number > 2:
            layers.later.p = 0.75
        layers.decaying.p = 0.5 * 0.9**number
        layers.in_each_step.p = 0.1 * (number % 3)
        layers.put_back.train(number % 3 != 0)
        layers.evaluated.train()

    def after_backward(self):
        self.layers.evaluated.eval()

    def after_advance(self):
        self.layers.put_back.train()

    def read(self):
        return {name: [layer.training, layer.p] for name, layer in self.layers.items()}


def train(until, killed_in=None, has_a_meter=False):
    habits = Habits()
    model = nn.ModuleDict({"linear": nn.Linear(2, 1), "habits": habits.layers})
    if has_a_meter and local_rank() == 1:
        model["meter"] = nn.Identity()
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    options = {"extra_state": {"ballast": nn.Linear(1024, 1024)}}
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, **options) as job:
        for end in 6, LAST:
            habits.before_an_epoch()
            for step in job.steps(min(end, until)):
                if step.number == killed_in:
                    raise Killed
                habits.before_forward(step.number)
                log("trained", number=step.number, settings=habits.read())
                model.linear(torch.ones(2)).sum().backward()
                habits.after_backward()
                step.commit()
                habits.after_advance()


def check_like_an_unbroken_job(cluster):
    run_here(cluster, train, {"until": LAST}, folder="unbroken")
    events = cluster.events("trained")
    unbroken = {event.number: event.settings for event in events[-LAST:]}
    assert {event.number for event in events[:-LAST]} == set(unbroken)
    for event in events:
        assert event.settings == unbroken[event.number], event.number


@pytest.mark.parametrize("stop", [3, 6])
@pytest.mark.parametrize("how", ["ended", "killed"])
def test_a_resumed_job_trains_with_the_settings_of_an_unbroken_one(cluster, how, stop):
    run_here(cluster, train, {"until": stop} if how == "ended" else {"until": LAST, "killed_in": stop + 1})
    run_here(cluster, train, {"until": LAST})
    check_like_an_unbroken_job(cluster)


def test_one_worker_may_have_a_module_more(cluster):
    cluster.finish(cluster.host(train, 2, {"until": LAST, "has_a_meter": True}, dir=cluster.dir / "job"))
    check_like_an_unbroken_job(cluster)


def train_and_put_back(until):
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for step in job.steps(until):
            if step.number <= 2:
                model[1].p = 0.25
            log("trained", rate=model[1].p)
            model(torch.ones(2)).sum().backward()
            step.commit()
            if step.number == 2:
                model[1].p = 0.5


def test_a_change_after_the_last_step_before_a_restart_is_kept(cluster):
    for until in 2, 3:
        run_here(cluster, train_and_put_back, {"until": until})
    assert [event.rate for event in cluster.events("trained")] == [0.25, 0.25, 0.5]


def train_the_epochs_that_are_left(epochs):
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for epoch in range(job.applied // 3, epochs):
            model.train()
            for step in job.steps(3 * epoch + 3):
                if epoch == 0:
                    model[1].eval()
                log("trained", is_training=model[1].training)
                model(torch.ones(2)).sum().backward()
                step.commit()


def test_a_restart_between_two_epochs_does_not_undo_the_call_of_train_that_begins_the_second(cluster):
    for epochs in 1, 2:
        run_here(cluster, train_the_epochs_that_are_left, {"epochs": epochs})
    assert [event.is_training for event in cluster.events("trained")] == [False] * 3 + [True] * 3


def train_and_validate(until):
    """The layer is frozen in each of the first three steps. The validation after them ends with `train()`."""
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for step in job.steps(5):
            if step.number > until:
                raise Killed
            if step.number <= 3:
                model[1].eval()
            log("trained", is_training=model[1].training)
            model(torch.ones(2)).sum().backward()
            step.commit()
            if step.number % 3 == 0:
                model.eval()(torch.ones(2))
                model.train()


def test_a_kill_after_a_validation_does_not_undo_the_call_of_train_that_ends_it(cluster):
    run_here(cluster, train_and_validate, {"until": 3})
    run_here(cluster, train_and_validate, {"until": 5})
    assert [event.is_training for event in cluster.events("trained")] == [False] * 3 + [True] * 2


class Tempered(nn.Linear):
    temperature = 1.0

    def __init__(self):
        super().__init__(2, 2)
        self.cached_length, self.first_length = 0, None

    def forward(self, inputs):
        return super().forward(inputs) / self.temperature


def run_with(habit, ends=(4,), compiled=False, before_loop=id, **options):
    torch.manual_seed(0)
    model = nn.Sequential(Tempered(), nn.LeakyReLU(0.1), nn.LeakyReLU(0.1), nn.Dropout(0.0))
    forward = torch.compile(model, backend=compiled, fullgraph=True) if compiled else model
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **options) as job:
        for end in ends:
            before_loop(model)
            for step in job.steps(end):
                habit(model, step.number)
                forward(torch.ones(2)).sum().backward()
                step.commit()
    return model[0].weight.tolist()


LEAVING = {
    "negative_slope": lambda model, number: number == 2 and setattr(model[1], "negative_slope", 0.5),
    "training": lambda model, number: number == 2 and model.eval(),
    "p": lambda model, _: setattr(model[3], "p", model[3].p + 1e-9),
    "temperature": lambda model, number: number == 2 and setattr(model[0], "temperature", 2.0),
    "cached_length": lambda model, _: setattr(model[0], "cached_length", max(model[0].cached_length, 2)),
    "first_length": lambda model, _: setattr(model[0], "first_length", model[0].first_length or 2),
}


@pytest.mark.parametrize("ends", [(4,), (1, 2, 3, 4)], ids=["one loop", "a loop for each step"])
@pytest.mark.parametrize("name", LEAVING)
def test_a_step_that_reads_what_an_earlier_one_has_left_is_refused_unless_that_is_local(name, ends):
    with pytest.raises(instep.UsageError, match=rf"(?s)reads model\.\d\.{name},.*local=\['{name}'\]"):
        run_with(LEAVING[name], ends)
    assert not any(isinstance(vars(kind).get(name), property) for kind in (Tempered, nn.LeakyReLU, nn.Dropout))
    assert Tempered.temperature == 1
    run_with(LEAVING[name], ends, local=[name])


def test_a_job_that_was_refused_for_a_cache_goes_on_once_that_is_local(cluster):
    with pytest.raises(instep.UsageError, match="cached_length"):
        run_here(cluster, run_with, {"habit": LEAVING["cached_length"], "ends": [1]})
        run_here(cluster, run_with, {"habit": LEAVING["cached_length"]})
    args = {"habit": LEAVING["cached_length"], "local": ["cached_length"]}
    assert run_here(cluster, run_with, args) == run_with(**args)


def test_on_apply_may_not_set_a_modules_number_and_is_told_what_to_do():
    model = nn.Sequential(nn.Linear(2, 1), nn.Dropout(0.5))
    options = {"batch": 1, "on_apply": lambda _: setattr(model[1], "p", 0.75)}
    with pytest.raises(instep.UsageError, match=r"(?s)step 1 has changed.*from step\.number"):
        with instep.torch.join(model, torch.optim.SGD(model.parameters()), **options) as job:
            next(job.steps()).commit()


def test_a_line_between_two_loops_may_set_the_value_that_a_step_has_left():
    def before_loop(model):
        loops.append(model)
        if len(loops) == 2:
            model[1].negative_slope = 0.5

    loops = []
    expected = run_with(lambda model, number: number >= 2 and setattr(model[1], "negative_slope", 0.5))
    assert run_with(LEAVING["negative_slope"], (2, 4), before_loop=before_loop) == expected


def test_a_copy_of_the_model_at_the_top_of_a_step_has_all_of_its_attributes():
    def habit(model, number):
        copies.append(copy.deepcopy(model))
        model[1].negative_slope = number

    copies = []
    run_with(habit)
    assert [each[1].negative_slope for each in copies] == [0.1, 1, 2, 3]


def test_a_compiled_model_is_compiled_once_and_checked_too():
    def backend(graph, _):
        graphs.append(graph)
        return graph

    def habit(model, _):
        model[1].negative_slope = 0.5

    graphs = []
    torch.compiler.reset()
    assert run_with(habit, compiled=backend) == run_with(habit) and len(graphs) == 1
    with pytest.raises(instep.UsageError, match="negative_slope"):
        run_with(LEAVING["negative_slope"], compiled=backend)
    torch.compiler.reset()


def test_a_stock_model_may_keep_the_length_of_its_cache():
    from transformers import LlamaConfig, LlamaForCausalLM

    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
    rope = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 100.0}
    model = LlamaForCausalLM(LlamaConfig(**sizes, vocab_size=16, max_position_embeddings=4, rope_parameters=rope))
    lengths = []
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        for step in job.steps(4):
            tokens = torch.arange([6, 9, 3, 7][step.number - 1])[None]
            model(tokens, labels=tokens).loss.backward()
            step.commit()
            lengths.append(int(model.model.rotary_emb.max_seq_len_cached))
    assert lengths == [6, 9, 4, 7]


def train_with_a_table(until, seed, scale=1.0, local=()):
    model = nn.Linear(2, 1)
    table = torch.randn(1000, generator=torch.Generator().manual_seed(seed))
    model.register_buffer("table", table * scale, persistent=False)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, local=local) as job:
        assert all(step.commit() for step in job.steps(until))
    return job.applied


def test_a_non_persistent_buffer_must_be_the_jobs_but_for_rounding(cluster):
    run_here(cluster, train_with_a_table, {"until": 1, "seed": 0})
    with pytest.raises(instep.StateMismatch, match="non-persistent buffer table"):
        run_here(cluster, train_with_a_table, {"until": 2, "seed": 1})
    assert run_here(cluster, train_with_a_table, {"until": 2, "seed": 0, "scale": 1 + 2e-7}) == 2
    assert run_here(cluster, train_with_a_table, {"until": 3, "seed": 1, "local": ["table"]}) == 3
