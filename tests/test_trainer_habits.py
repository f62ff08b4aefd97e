"""Samplers, collators and losses that the stock trainers treat batch by batch."""

from unittest import mock

import pytest
import torch
import transformers
from torch.utils.data import DataLoader, DistributedSampler, RandomSampler, SubsetRandomSampler, WeightedRandomSampler

import instep.transformers
from in_process import run_here
from instep._trainers.draws import fingerprint_of
from instep._trainers.epochs import Epochs
from instep._trainers.loader import StepLoader
from instep.data import Shards
from instep.torch._sampling.turns import SamplerArguments
from test_transformers import ALONE, llama, make_trainer

pytestmark = pytest.mark.timeout(900)

SHARDS = Shards([22], lambda _, start: range(start, 22), shuffle=False)


def second_epoch(sampler, **options):
    loader = StepLoader(DataLoader(SHARDS, 4, sampler=sampler, drop_last=True), 8, 0, **options)
    begin = 8 * loader.steps_in_epoch
    return [index for position in range(begin, 2 * begin) for _, index in loader._keys(position)]


@pytest.mark.parametrize("sampler", [None, RandomSampler(SHARDS), DistributedSampler(SHARDS, 1, 0), range(22)[::-1]])
def test_shards_keep_their_order_under_a_sampler_of_all_items(sampler):
    assert second_epoch(sampler) == list(range(22, 42))


@pytest.mark.parametrize("most_batches", [1, None])
@pytest.mark.parametrize("sampler", [SubsetRandomSampler(range(1, 22)), WeightedRandomSampler([0] + [1] * 21, 22)])
def test_a_sampler_may_leave_items_of_shards_out(sampler, most_batches):
    assert set(second_epoch(sampler, most_batches=most_batches)) <= set(range(1, 22))


def train_on_shards(cluster, steps, sampler):
    """Returns the items of each step's last attempt in this run."""

    class Model(torch.nn.Linear):
        def forward(self, inputs):
            items[max(items)] += inputs.flatten().tolist()
            return {"loss": super().forward(inputs).mean()}

    class Attempts(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            items[state.global_step] = []

    class Trainer(instep.transformers.Trainer):
        def _get_train_sampler(self, *_):
            return sampler

    def train():
        options = {"per_device_train_batch_size": 4, "gradient_accumulation_steps": 2, "save_strategy": "no"}
        options |= {"lr_scheduler_type": "constant", "max_steps": steps, "use_cpu": True}
        args = transformers.TrainingArguments(str(cluster.dir), **options)
        Trainer(Model(1, 1), args, collate, SHARDS, callbacks=[Attempts]).train()

    def collate(rows):
        return {"inputs": torch.tensor(rows)[:, None] * 1.0}

    items = {}
    run_here(cluster, train, env=ALONE)
    return [item for step in items.values() for item in step]


def test_a_job_that_0_2_0_has_begun_keeps_its_order_by_the_hint(cluster):
    as_released = SamplerArguments(12, fingerprint_of(range(12)), True)
    with mock.patch.object(Epochs, "arguments", return_value=as_released):
        items = train_on_shards(cluster, 1, SHARDS.in_order(12))
    with pytest.raises(instep.StateMismatch, match=r"sampler=data.in_order\(12\)"):
        train_on_shards(cluster, 3, SubsetRandomSampler(range(12, 22)))
    for steps in 3, 4:
        items += train_on_shards(cluster, steps, SHARDS.in_order(12))
    assert items == list(range(12)) * 2


def test_a_new_job_does_not_ignore_a_sampler_that_it_gains(cluster):
    train_on_shards(cluster, 1, None)
    with pytest.raises(instep.StateMismatch, match="trained twice"):
        train_on_shards(cluster, 2, WeightedRandomSampler([0] + [1] * 21, 22))


def test_the_trainer_filters_each_batchs_loss_that_is_not_finite(cluster):
    class Tagger(torch.nn.Linear):
        def forward(self, inputs, tags):
            return {"loss": torch.nn.functional.cross_entropy(super().forward(inputs), tags)}

    def train(kind):
        torch.manual_seed(0)
        rows = [{"inputs": torch.randn(2), "tags": -100 if at in (1, 4, 6, 11, 13) else at % 2} for at in range(16)]
        options = {"per_device_train_batch_size": 1, "gradient_accumulation_steps": 4, "logging_steps": 2}
        options |= {"max_steps": 4, "train_sampling_strategy": "sequential", "save_strategy": "no"}
        trainer = kind(Tagger(2, 2), transformers.TrainingArguments(str(cluster.dir / "out"), **options), None, rows)
        trainer.train()
        return [entry["loss"] for entry in trainer.state.log_history if "loss" in entry]

    ours = run_here(cluster, lambda: train(instep.transformers.Trainer), env=ALONE)
    assert ours == pytest.approx(train(transformers.Trainer), rel=1e-3)


@pytest.mark.parametrize("first_mode", [False, True])
@pytest.mark.parametrize("mode_in_loss", [False, True])
def test_a_callback_may_read_the_mode_that_a_step_has_left(cluster, first_mode, mode_in_loss):
    class Reading(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, model, **_):
            modes.append(model.training)

        on_step_end = on_step_begin

    def train(kind):
        class Trainer(kind):
            def compute_loss(self, model, *args, **options):
                return super().compute_loss(model.train(mode_in_loss), *args, **options)

        settings = {"max_steps": 4, "eval_steps": 2, "save_strategy": "no"}
        make_trainer(
            Trainer, cluster.dir / "out", settings, model=llama().train(first_mode), callbacks=[Reading]
        ).train()

    modes = []
    train(transformers.Trainer)
    stock, modes = modes, []
    run_here(cluster, lambda: train(instep.transformers.Trainer), env=ALONE)
    assert modes == stock


def test_a_long_random_sampler_over_shards_is_not_drawn():
    with mock.patch.object(RandomSampler, "__iter__", side_effect=AssertionError("it is drawn")):
        loader = StepLoader(DataLoader(SHARDS, 4, sampler=RandomSampler(SHARDS, True, 10**10)), 8, 0)
        assert (loader.samples, loader._keys(0), loader._keys(10**10)) == (10**10, [(0, 0)], [(10**10, 10**10)])
