"""What a trainer's hooks have asked for, logged or saved outlasts the process that called them."""

import csv

import pytest
import torch
import transformers
from lightning.pytorch.loggers import CSVLogger

import instep.transformers
from harness import first_to
from in_process import Killed, run_here
from instep._trainers import observers
from test_trainers_together import ROWS, Line, die_once, fit, in_the_clusters_folder, out, run_on_two  # noqa: F401
from test_transformers import ALONE

pytestmark = pytest.mark.timeout(900)


class Model(Line):
    def forward(self, x, labels):
        return {"loss": self.line(x).square().mean()}


def trainer_of(*callbacks, kind=instep.transformers.Trainer, **options):
    rows = [{"x": row, "labels": 0} for row in ROWS]
    options = {"use_cpu": True, "max_steps": 4, "save_strategy": "no", "disable_tqdm": True} | options
    arguments = transformers.TrainingArguments(str(out()), **options)
    return kind(Model(), arguments, train_dataset=rows, eval_dataset=rows, callbacks=list(callbacks))


class Evaluations(transformers.TrainerCallback):
    def __init__(self, act):
        self.act, self.steps = act, []

    def on_evaluate(self, args, state, control, **_):
        self.steps.append(state.global_step)
        self.act(args, state)

    def on_predict(self, args, state, control, metrics, **_):
        self.act(args, state)


class SavingAfterwards(instep.transformers.Trainer):
    def evaluate(self):
        super().evaluate()
        self.save_model()


def test_an_evaluation_before_train_may_not_write_on_rank_0(cluster):
    def program():
        for call, trainer in (
            ("evaluate", trainer_of(Evaluations(lambda args, state: state.is_world_process_zero))),
            ("predict", trainer_of(Evaluations(lambda args, state: args.should_save))),
            ("evaluate", trainer_of(kind=SavingAfterwards)),
        ):
            trainer.evaluate() if call == "evaluate" else trainer.predict(trainer.eval_dataset)
            with pytest.raises(instep.UsageError, match="eval_on_start=True"):
                trainer.train()
        trainer_of(callback := Evaluations(lambda args, state: args.should_save), eval_on_start=True).train()
        return callback.steps

    assert run_here(cluster, program, env=ALONE) == [0]


def test_one_that_asks_for_no_rank_is_allowed(cluster):
    def program():
        trainer = trainer_of(Evaluations(lambda *_: None), disable_tqdm=False)
        trainer.evaluate()
        assert trainer.is_world_process_zero()
        return trainer.train().global_step

    assert run_here(cluster, program, env=ALONE) == 4


def test_a_restart_does_what_the_steps_first_hook_asked_for(cluster):
    class Asking(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            if state.global_step == 1:
                control.should_log = control.should_training_stop = True

        def on_step_end(self, args, state, control, **_):
            if state.global_step == 2 and first_to("kill"):
                trainer[-1].job.flush()
                raise Killed

    def program():
        trainer.append(trainer_of(Asking()))
        trainer[-1].train()
        return trainer[-1].state

    trainer = []
    assert run_here(cluster, program, env=ALONE) is None
    state = run_here(cluster, program, env=ALONE)
    assert (state.global_step, [it["step"] for it in state.log_history if "loss" in it]) == (2, [2])


class LoggingDirectly(Line):
    def on_train_epoch_end(self):
        if self.current_epoch == 1 and self.trainer.is_global_zero:
            die_once()
        self.logger.log_metrics({"own": self.current_epoch}, self.global_step)


def log_directly():
    fit(LoggingDirectly(), logger=CSVLogger(out(), "", "logs"))


def test_a_new_writer_repeats_what_went_straight_to_a_logger(cluster):
    run_on_two(cluster, log_directly)
    rows = csv.DictReader((out() / "logs/metrics.csv").read_text().splitlines())
    assert [row["own"] for row in rows if row["own"]] == ["0", "1", "2"]


class Counting(Line):
    """It has the hook that the refusal of a change in `on_before_optimizer_step` names."""

    def training_step(self, batch):
        if self.global_step == 6 and hasattr(self.trainer.strategy, "job") and first_to("kill"):
            self.trainer.strategy.job.flush()
            raise Killed
        return super().training_step(batch)

    def on_before_optimizer_step(self, _):
        torch.rand(3)

    def configure_optimizers(self):
        def decay(optimizer, *_):
            optimizer.param_groups[0]["weight_decay"] = 0.1 * self.global_step + self.current_epoch

        optimizer = torch.optim.SGD(self.parameters(), 0.02, weight_decay=0.0)
        optimizer.register_step_pre_hook(decay)
        schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: 1 / (1 + self.global_step))
        return [optimizer], [{"scheduler": schedule, "interval": "step"}]


def test_a_replay_has_the_counters_of_stock_lightning(cluster):
    assert run_here(cluster, lambda: fit(Counting())) is None
    resumed, stock = run_here(cluster, lambda: fit(Counting())), fit(Counting(), is_stock=True)
    torch.testing.assert_close(resumed.lightning_module.line.weight, stock.lightning_module.line.weight)


def test_a_replay_has_the_trainers_counters_and_random_numbers(cluster):
    class Drawing(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, args, state, control, **_):
            torch.rand(3)

        def on_step_begin(self, args, state, control, **_):
            if state.global_step == 3 and first_to("kill"):
                trainers[-1].job.flush()
                raise Killed

    def program():
        trainers.append(trainer := trainer_of(Drawing()))
        steps.clear()

        def shake(*_):
            steps.append(trainer.state.global_step)
            trainer.model.line.bias.data.add_(torch.rand(2) * trainer.state.global_step)

        trainer.local = [steps]
        trainer.create_optimizer().register_step_post_hook(shake)
        return trainer.train().global_step

    trainers, steps = [], []
    assert [run_here(cluster, program, env=ALONE) for _ in range(2)] == [None, 4]
    assert steps == [0, 1, 2, 3]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.bool])
def test_an_accelerators_checksum_shows_one_element_and_new_signs(monkeypatch, dtype):
    monkeypatch.setattr(observers._native, "checksum_of_gradient", lambda _: None)
    values = torch.ones(1 << 16, dtype=dtype)
    others = [values.index_fill(0, torch.tensor([77]), 0), *([] if dtype == torch.bool else [-values])]
    assert torch.equal(observers._mark(values), observers._mark(values.clone()))
    assert not any(torch.equal(observers._mark(values), observers._mark(other)) for other in others)
