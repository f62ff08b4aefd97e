"""`instep.transformers.Trainer` against the stock one."""

import json
import os
import random
from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file

import instep.transformers
from harness import first_to, log
from in_process import Killed, run_here
from instep.data import Shards
from through_faults import meet_faults, run_through_faults

FAULTS = 4, 9, 19
ALONE = {"LOCAL_RANK": "-1"}
"""Accelerate would leave a process group in the test's own process."""


def texts(count, seed):
    """Their numbers of labels differ, so a mean over samples is not the mean over tokens."""
    tokens = torch.randint(8, (count, 12), generator=torch.Generator().manual_seed(seed)).cumsum(1) % 32
    return [
        {"input_ids": row, "labels": row.masked_fill(torch.arange(12) > 2 + index * 7 % 9, -100)}
        for index, row in enumerate(tokens)
    ]


def llama(kind=transformers.LlamaForCausalLM):
    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
    return kind(transformers.LlamaConfig(vocab_size=32, pad_token_id=0, tie_word_embeddings=True, **sizes))


def make_trainer(kind, folder, settings=None, **options):
    defaults = {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 4, "per_device_eval_batch_size": 3}
    defaults |= {"learning_rate": 0.01, "warmup_steps": 3, "max_grad_norm": 0.5, "dataloader_pin_memory": False}
    defaults |= {"logging_steps": 5, "eval_strategy": "steps", "eval_steps": 6, "save_steps": 6, "report_to": []}
    arguments = transformers.TrainingArguments(str(folder), **defaults | (settings or {}))
    options = {"model": llama(), "train_dataset": texts(61, 0), "eval_dataset": texts(11, 1)} | options
    return kind(args=arguments, **options)


def fine_tune(kind, folder, settings=None, **options):
    trainer = make_trainer(kind, folder, settings, **options)
    trainer.train()
    trainer.save_model()
    trainer.save_state()
    return trainer


def check_same_results(ours, stock):
    torch.testing.assert_close(*(load_file(it / "model.safetensors") for it in (ours, stock)), atol=1e-4, rtol=0)
    assert sorted(it.name for it in ours.iterdir()) == sorted(it.name for it in stock.iterdir())
    states = [json.loads((it / "trainer_state.json").read_text()) for it in (ours, stock)]
    for name in "global_step", "max_steps", "epoch", "best_global_step", "total_flos", "num_input_tokens_seen":
        assert states[0][name] == states[1][name], name
    for entries in zip(states[0]["log_history"], states[1]["log_history"], strict=True):
        found, wanted = ({k: v for k, v in it.items() if "time" not in k and "second" not in k} for it in entries)
        assert found == pytest.approx(wanted, rel=1e-3)


SETTINGS = {"load_best_model_at_end": True, "include_num_input_tokens_seen": "all", "save_total_limit": 2}


def train_through_faults():
    class Faults(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            # The first to be killed is the one that logs and saves.
            if state.is_world_process_zero or state.global_step + 1 != FAULTS[0]:
                meet_faults(state.global_step + 1, FAULTS, trainer.job.excuse)

        def on_log(self, args, state, control, logs, **_):
            if state.is_world_process_zero and "loss" in logs:
                log("log", step=state.global_step)

    settings = SETTINGS | {"gradient_accumulation_steps": 1, "use_cpu": True}
    folder = Path(os.environ["HARNESS_DIR"], "ours")
    trainer = make_trainer(instep.transformers.Trainer, folder, settings, global_batch=8, callbacks=[Faults])
    log("joining")
    trainer.train()
    trainer.save_model()
    trainer.save_state()
    log("end", is_writer=trainer.is_world_process_zero(), entries=len(trainer.state.log_history))


@pytest.mark.timeout(900)
def test_a_run_with_faults_equals_the_stock_trainers(cluster):
    run_through_faults(cluster, train_through_faults, {}, FAULTS)
    stock = fine_tune(transformers.Trainer, cluster.dir / "stock", SETTINGS)
    check_same_results(cluster.dir / "ours", cluster.dir / "stock")
    assert [event.step for event in cluster.events("log")] == [5, 10, 15, 20]
    entries = len(stock.state.log_history)
    assert sorted((it.is_writer, it.entries) for it in cluster.events("end")) == [(False, entries), (True, entries)]
    transformers.LlamaForCausalLM.from_pretrained(cluster.dir / "ours/checkpoint-24")


def stop_from_one_worker():
    class Stop(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop |= state.is_world_process_zero and state.global_step == 7

    # A step is one batch, so the second worker is idle.
    settings = {"per_device_train_batch_size": 8, "gradient_accumulation_steps": 1}
    trainer = fine_tune(
        instep.transformers.Trainer, Path(os.environ["HARNESS_DIR"], "ours"), settings, callbacks=[Stop]
    )
    log("end", step=trainer.state.global_step, is_writer=trainer.is_world_process_zero())


@pytest.mark.timeout(900)
def test_a_callback_that_stops_one_worker_stops_all_after_the_next_step(cluster):
    cluster.finish(cluster.host(stop_from_one_worker, 2))
    assert sorted((it.step, it.is_writer) for it in cluster.events("end")) == [(8, False), (8, True)]
    fine_tune(transformers.Trainer, cluster.dir / "stock")
    ours, stock = (load_file(cluster.dir / name / "checkpoint-6/model.safetensors") for name in ("ours", "stock"))
    torch.testing.assert_close(ours, stock, atol=1e-4, rtol=0)


def classify(name):
    """This model's loss ignores the number of labels that it is told. Plain SGD shows any factor in the gradient."""
    kind = transformers.Trainer if name == "stock" else instep.transformers.Trainer
    settings = {"optim": "sgd", "max_grad_norm": 0, "max_steps": 4, "logging_steps": 1, "eval_strategy": "no"}
    fine_tune(kind, Path(os.environ["HARNESS_DIR"], name), settings, **classification() | {"callbacks": []})


@pytest.mark.timeout(900)
def test_a_classifier_on_three_workers_equals_the_stock_trainers(cluster, monkeypatch):
    host = cluster.host(classify, 3, {"name": "ours"})
    monkeypatch.setenv("HARNESS_DIR", str(cluster.dir))
    classify("stock")
    cluster.finish(host)
    check_same_results(cluster.dir / "ours", cluster.dir / "stock")


def test_batches_without_labels_and_a_mixture_of_experts_train_as_in_the_stock_trainer(cluster):
    def run(kind, name):
        torch.manual_seed(0)
        sizes = {"hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2, "num_key_value_heads": 2}
        routing = {"output_router_logits": True, "router_aux_loss_coef": 0.5, "num_local_experts": 2}
        config = transformers.MixtralConfig(vocab_size=32, num_hidden_layers=1, **sizes, **routing)
        rows = [row | {"labels": torch.full((12,), -100)} if n % 4 == 0 else row for n, row in enumerate(texts(8, 0))]
        options = {"model": transformers.MixtralForCausalLM(config), "train_dataset": rows}
        fine_tune(kind, cluster.dir / name, {"per_device_train_batch_size": 1, "eval_strategy": "no"}, **options)

    run(transformers.Trainer, "stock")
    run_here(cluster, lambda: run(instep.transformers.Trainer, "ours"), env=ALONE)
    check_same_results(cluster.dir / "ours", cluster.dir / "stock")


def test_sharded_data_is_used_once_in_each_epoch_through_a_restart(cluster):
    def collate(items):
        trained.append(items)
        return transformers.default_data_collator([rows[item] for item in items])

    def run():
        class Kill(transformers.TrainerCallback):
            def on_step_end(self, args, state, control, **_):
                if state.global_step == 4 and first_to("kill"):
                    trainer.job.flush()
                    raise Killed

        data = Shards([5] * 4, lambda shard, start: range(5 * shard + start, 5 * shard + 5), global_batch=8)
        settings = {"num_train_epochs": 2, "eval_strategy": "no", "remove_unused_columns": False}
        options = {"train_dataset": data, "data_collator": collate, "callbacks": [Kill]}
        trainer = make_trainer(instep.transformers.Trainer, cluster.dir / "ours", settings, **options)
        return trainer.train().global_step

    rows, trained = texts(20, 0), []
    assert run_here(cluster, run, env=ALONE) is None
    del trained[14:]
    assert run_here(cluster, run, env=ALONE) == 6
    items = [item for batch in trained for item in batch]
    assert sorted(items[:20]) == sorted(items[20:]) == list(range(20)) and items[:20] != items[20:]


def test_a_mix_goes_on_over_epochs_and_through_a_restart(cluster):
    def make():
        sets = [Shards([7], lambda _, start: range(start, 7)), Shards([13], lambda _, start: range(7 + start, 20))]
        return instep.data.mix(sets, {0: [1, 1], 26: [1, 3]})

    def collate(items):
        trained.extend(items)
        return transformers.default_data_collator([rows[item] for item in items])

    def run():
        class Kill(transformers.TrainerCallback):
            def on_step_end(self, args, state, control, **_):
                if state.global_step == 4 and first_to("kill"):
                    trainer.job.flush()
                    raise Killed

        settings = {"num_train_epochs": 2, "eval_strategy": "no", "remove_unused_columns": False}
        options = {"train_dataset": make(), "data_collator": collate, "callbacks": [Kill]}
        trainer = make_trainer(instep.transformers.Trainer, cluster.dir / "ours", settings, **options)
        return trainer.train().global_step

    rows, trained = texts(20, 0), []
    assert run_here(cluster, run, env=ALONE) is None
    del trained[28:]
    assert run_here(cluster, run, env=ALONE) == 6
    assert trained == list(map(make().__getitem__, range(40)))


def test_logs_that_are_too_long_for_one_step_outlive_a_restart(cluster):
    class Verbose(transformers.TrainerCallback):
        def on_log(self, args, state, control, **_):
            state.log_history[-1]["text"] = random.Random(state.global_step).randbytes(9000).hex()

        def on_step_begin(self, args, state, control, **_):
            if state.global_step == 12 and first_to("kill"):
                raise Killed

    def run():
        return fine_tune(instep.transformers.Trainer, cluster.dir / "ours", callbacks=[Verbose]).state.log_history

    assert run_here(cluster, run, env=ALONE) is None
    history = run_here(cluster, run, env=ALONE)
    assert [entry["step"] for entry in history if len(entry["text"]) == 18000] == [5, 6, 10, 12, 15, 18, 20, 24, 24]


def classification():
    def labelled(count, seed):
        return [{"input_ids": it["input_ids"], "labels": index % 2} for index, it in enumerate(texts(count, seed))]

    return {
        "model": llama(transformers.LlamaForSequenceClassification),
        "train_dataset": labelled(21, 0),
        "eval_dataset": labelled(11, 1),
        "compute_metrics": lambda it: {"accuracy": (it.predictions.argmax(1) == it.label_ids).mean(), "none": 0},
        "callbacks": [transformers.EarlyStoppingCallback(3)],
    }


def test_early_stopping_counts_on_through_a_restart_and_stays_stopped(cluster):
    class Kill(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 10:
                raise Killed

    def run(kind, name, *callbacks):
        options = classification()
        options["callbacks"] += callbacks
        return fine_tune(kind, cluster.dir / name, settings, **options).state.global_step

    settings = {"eval_strategy": "epoch", "save_strategy": "epoch", "num_train_epochs": 9, "logging_steps": 1}
    settings |= {"metric_for_best_model": "none", "load_best_model_at_end": True}
    assert run(transformers.Trainer, "stock") == 12
    assert run_here(cluster, lambda: run(instep.transformers.Trainer, "ours", Kill()), env=ALONE) is None
    for _ in range(2):
        assert run_here(cluster, lambda: run(instep.transformers.Trainer, "ours"), env=ALONE) == 12
        check_same_results(cluster.dir / "ours", cluster.dir / "stock")


@pytest.mark.parametrize("optimizer", ["adamw_torch", "adamw_torch_fused"])
def test_the_schedule_is_the_stock_one_through_skipped_steps_and_their_replay(cluster, optimizer):
    class Kill(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 8:
                raise Killed

    def run(kind, name, *callbacks):
        settings = {"optim": optimizer, "max_steps": 12, "logging_steps": 1, "eval_strategy": "no"}
        trainer = make_trainer(kind, cluster.dir / name, settings, callbacks=list(callbacks))
        # Accelerate makes a scaler only on a GPU. The hook stands for an overflow of float16.
        scaler = trainer.accelerator.scaler = torch.amp.GradScaler("cpu")
        trainer.model.lm_head.weight.register_hook(lambda it: it + (torch.inf if scaler.get_scale() > 2**13 else 0))
        trainer.train()
        return [entry["learning_rate"] for entry in trainer.state.log_history[:-1]]

    assert run_here(cluster, lambda: run(instep.transformers.Trainer, "ours", Kill), env=ALONE) is None
    ours = run_here(cluster, lambda: run(instep.transformers.Trainer, "ours"), env=ALONE)
    assert ours == run(transformers.Trainer, "stock")
    assert ours.count(0) == (4 if optimizer == "adamw_torch" else 1)


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(texts(8, 0))


class Halving(transformers.TrainerCallback):
    def on_pre_optimizer_step(self, args, state, control, model, **_):
        next(model.parameters()).grad.mul_(0.5)


@pytest.mark.parametrize(
    ("name", "settings", "options"),
    [
        ("FSDP", {"fsdp": "full_shard"}, {}),
        ("auto_find_batch_size", {"auto_find_batch_size": True}, {}),
        ("ReduceLROnPlateau", {"lr_scheduler_type": "reduce_lr_on_plateau"}, {}),
        ("IterableDataset", {"max_steps": 2}, {"train_dataset": Stream()}),
        ("no multiple of the batch size", {}, {"global_batch": 7}),
        ("on_pre_optimizer_step", {}, {"callbacks": [Halving]}),
    ],
)
def test_what_cannot_be_supported_is_refused_by_name(cluster, name, settings, options):
    with pytest.raises(instep.UsageError, match=name):
        run_here(cluster, lambda: fine_tune(instep.transformers.Trainer, cluster.dir, settings, **options), env=ALONE)
