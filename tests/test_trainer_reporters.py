"""A Trainer's callbacks when another worker becomes the writer."""

import pytest
import torch
import transformers
from transformers.trainer_callback import ExportableState

import instep.transformers
from harness import log
from in_process import run_here
from test_trainers_together import die_once, in_the_clusters_folder, out  # noqa: F401
from test_transformers import ALONE, make_trainer

pytestmark = pytest.mark.timeout(900)

SETTINGS = {"max_steps": 6, "eval_strategy": "no", "save_strategy": "no", "use_cpu": True}


class History(transformers.TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        self.steps = []

    def on_step_end(self, args, state, control, **_):
        self.steps.append(state.global_step)


class Reported(History):
    def on_train_begin(self, args, state, control, **_):
        self.steps, self.is_main = [], state.is_world_process_zero


class Exported(Reported, ExportableState):
    steps = ()

    def state(self):
        return {"args": {}, "attributes": {"steps": self.steps}}


class Integration(transformers.TrainerCallback):
    """It is set up once, as that of Weights & Biases is."""

    def __init__(self):
        self.is_set_up = False

    def on_train_begin(self, args, state, control, model, **_):
        if not self.is_set_up:
            self.is_set_up, self.is_main, self.model = True, args.should_save, model
            model.model.norm.requires_grad_(False)

    def on_step_begin(self, args, state, control, **_):
        if state.global_step == 1:
            self.model.model.norm.requires_grad_(True)


def lose_the_writer():
    class Kill(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            if state.global_step == 3 and state.is_world_process_zero:
                die_once()

    history, exported, integration = callbacks = History(), Exported(), Integration()
    trainer = make_trainer(instep.transformers.Trainer, out(), SETTINGS, callbacks=[*callbacks, Kill])
    trainer.train()
    facts = exported.is_main, integration.is_main, trainer.model.model.norm.weight.requires_grad
    log("end", steps=[history.steps, exported.steps], facts=facts, is_writer=trainer.is_world_process_zero())


def test_a_new_writers_callbacks_open_their_outputs_and_keep_their_state(cluster):
    cluster.finish(cluster.host(lose_the_writer, 2, min_workers=2, restarts=1), timeout=600)
    (end,) = cluster.events("end", is_writer=True)
    assert (end.steps, end.facts) == ([[1, 2, 3, 4, 5, 6]] * 2, [True] * 3)


class BestOnRankZero(transformers.TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        if args.process_index == 0:
            self.best = float("inf")

    def on_step_end(self, args, state, control, **_):
        self.best = 1 / state.global_step


class Probe(transformers.TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        self.is_main, self.probe = state.is_local_process_zero, torch.nn.Linear(1, 1)

    def on_step_end(self, args, state, control, **_):
        torch.nn.init.constant_(self.probe.bias, state.global_step)


def train(cluster, callback, **options):
    def run():
        return make_trainer(instep.transformers.Trainer, out(), SETTINGS, callbacks=[callback], **options).train()

    return run_here(cluster, run, env=ALONE).global_step


@pytest.mark.parametrize(("kind", "name"), [(Reported, "steps"), (BestOnRankZero, "best"), (Probe, "probe")])
def test_a_callback_that_asks_for_its_rank_may_keep_no_unexported_state(cluster, kind, name):
    with pytest.raises(instep.UsageError, match=rf"{kind.__name__}.{name} (.|\n)*ExportableState(.|\n)*local=\["):
        train(cluster, kind())


def test_state_that_may_begin_again_is_named_in_local(cluster):
    assert train(cluster, Reported(), local=["steps"]) == 6
