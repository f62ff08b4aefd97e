"""The Trainer's callbacks on a worker that becomes the writer in mid-run."""

import copy
import dataclasses
import time
from unittest import mock

import pytest
import torch
import transformers
from transformers.integrations import MLflowCallback

import instep.transformers
from in_process import run_here
from instep._trainers.run import Run
from test_transformers import make_trainer

pytestmark = pytest.mark.timeout(900)


def train_and_take_over(cluster, callback):
    """The worker takes six steps, and is the writer from the end of the third."""

    def between_steps(run, _, stock=Run._between_steps):
        stock(run, run.job.applied >= 3)

    def advance(run, *args, stock=Run._advance):
        """Somebody must submit the notes."""
        with mock.patch.object(run, "is_writer", True):
            stock(run, *args)

    def train():
        settings = {"max_steps": 6, "logging_steps": 1, "eval_strategy": "no", "save_strategy": "no", "use_cpu": True}
        make_trainer(instep.transformers.Trainer, cluster.dir / "out", settings, callbacks=[callback]).train()

    with mock.patch.multiple(Run, _between_steps=between_steps, _advance=advance):
        run_here(cluster, train, env={"LOCAL_RANK": "-1"})


@dataclasses.dataclass
class Meter:
    is_main: bool | None = None
    count: int = 0


class Gathering(transformers.TrainerCallback):
    def __init__(self, emptied, path=None):
        self.emptied, self.path = emptied, path

    def on_train_begin(self, args, state, control, model, **_):
        self.emptied.clear()
        self.steps, self.first_seen, self.meters = [], None, {"all": Meter()}
        self.began, self.first_step, self.count = time.time(), state.global_step, 0
        self.average = copy.deepcopy(model.lm_head).requires_grad_(False)
        self.average.weight.zero_()
        self.rank, self.of_rank = args.process_index, Meter(state.is_world_process_zero)
        self.file = self.path.open("w") if self.path and args.should_save else None

    def on_step_end(self, args, state, control, **_):
        self.steps.append(state.global_step)
        self.emptied.append(state.global_step)
        self.first_seen = self.first_seen or state.global_step
        self.count += 1
        self.meters["all"].count += 1
        self.of_rank.count += 1
        self.average.weight.data += 1
        if self.file:
            self.file.write(str(state.global_step))


def test_a_callback_keeps_what_it_has_gathered_and_opens_its_output(cluster):
    train_and_take_over(cluster, callback := Gathering(emptied := [], cluster.dir / "steps.txt"))
    callback.file.close()
    assert callback.steps == emptied == [1, 2, 3, 4, 5, 6]
    assert (callback.first_seen, callback.first_step, callback.count, callback.meters["all"].count) == (1, 0, 6, 6)
    assert torch.all(callback.average.weight == 6)
    assert (callback.rank, callback.of_rank.is_main, callback.path.read_text()) == (0, True, "3456")


@pytest.mark.xfail(
    reason="the hook must run again to open outputs",
    raises=pytest.RaisesExc(AssertionError, match="the count began again"),
    strict=True,
)
def test_a_callback_keeps_a_count_in_an_object_that_knows_its_rank(cluster):
    train_and_take_over(cluster, callback := Gathering([]))
    assert callback.of_rank.count == 6, "the count began again"


def test_an_integration_starts_its_run_before_it_logs(cluster):
    class Tracking(MLflowCallback):
        def __init__(self):
            self._initialized = self._auto_end_run = self._log_artifacts = False
            self._MAX_PARAM_VAL_LENGTH = self._MAX_PARAMS_TAGS_PER_BATCH = 10_000
            self._ml_flow = client

    client = mock.Mock(__version__="3.0.0")
    client.active_run.side_effect = lambda: mock.Mock() if client.start_run.called else None
    train_and_take_over(cluster, Tracking())
    calls = [name for name, *_ in client.method_calls if name in ("start_run", "log_metrics")]
    assert calls[0] == "start_run" and set(calls[1:]) == {"log_metrics"}
