"""A program on Hugging Face's Trainer."""

import json
import shutil
from pathlib import Path
from typing import Any

import transformers
from safetensors.torch import load_file
from transformers.trainer_callback import ExportableState

from harness import log

from .case import STEPS, Case
from .cues import Launch
from .data import HELD_OUT, loader_options
from .trainer_parts import EPOCHS, Classifier, Memory, Script, as_lists, collate, lower_the_rate
from .trainer_results import Events, Outputs, compare

_LOGGED = "loss", "grad_norm", "learning_rate", "epoch", "eval_loss", "eval_margin"


def _begin_folder_anew(folder: str, step: int) -> None:
    """As a fork's does. So a best checkpoint from before this step takes up no place of `save_total_limit`."""
    for checkpoint in Path(folder).glob("checkpoint-*"):
        if checkpoint.name != f"checkpoint-{step}":
            shutil.rmtree(checkpoint)


class _Hooks(transformers.TrainerCallback):
    def __init__(self, script: Script, model: Classifier, data: Any) -> None:
        self._script, self._model, self._data = script, model, data

    def on_epoch_begin(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        self._model.begin_epoch(int(state.epoch or 0), self._data)

    def on_step_begin(self, args: Any, state: Any, control: Any, optimizer: Any, lr_scheduler: Any, **_: Any) -> None:
        Classifier.step = state.global_step + 1
        if state.global_step == self._script.new_rate_after:
            lower_the_rate(optimizer, [lr_scheduler])
        case = self._script.case
        if not self._script.launch and case["event"] == "fork" and state.global_step == case.event_step:
            _begin_folder_anew(args.output_dir, state.global_step)
        self._script.reach(Classifier.step, is_after=False, is_writer=state.is_world_process_zero)

    def on_log(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        """A step is logged just before it is evaluated and saved."""
        self._script.reach(state.global_step, is_after=True, is_writer=state.is_world_process_zero)


class _Remembering(Memory, transformers.TrainerCallback, ExportableState):
    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        self.remember(state.global_step)

    def state(self) -> dict[str, Any]:
        return {"args": {}, "attributes": {"window": list(self.window), "mean": float(self.mean)}}


def _arguments(script: Script) -> Any:
    case = script.case
    saving = {"no": "no", "steps": "steps", "epoch": "epoch", "newest": "steps", "best": case["evaluation"]}
    options: dict[str, Any] = {"max_steps": STEPS} if case["length"] == "steps" else {"num_train_epochs": EPOCHS}
    options |= {f"dataloader_{name}": value for name, value in loader_options(case).items()}
    accumulates = case["sizes"] == "accumulated" or (case["sizes"] == "ranks" and not script.launch)
    return transformers.TrainingArguments(
        script.folder,
        per_device_train_batch_size=8 if case["sizes"] == "split" else 4,
        per_device_eval_batch_size=4,
        gradient_accumulation_steps=1 + accumulates,
        learning_rate=script.rate,
        lr_scheduler_type=case["schedule"] if case.has("schedule") else "constant",
        warmup_steps=2 * (case["schedule"] == "cosine"),
        max_grad_norm=0.2 * case.has("clip"),
        logging_steps=2,
        eval_strategy=case["evaluation"],
        eval_steps=3,
        save_strategy=saving[case["checkpoints"]],
        save_steps=3,
        save_total_limit={"newest": 2, "best": 2}.get(case["checkpoints"]),
        load_best_model_at_end=case["checkpoints"] == "best" and case["event"] != "fork",
        metric_for_best_model="loss" if case["checkpoints"] == "best" or case["callback"] == "early_stopping" else None,
        remove_unused_columns=False,
        seed=case.seed,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        **options,
    )


def _run(script: Script) -> list[dict[str, Any]]:
    case, model, (data, sampler) = script.case, Classifier(script.case), script.data()
    base = transformers.Trainer
    options: dict[str, Any] = {}
    if script.launch:
        from instep.transformers import Trainer

        base, options = Trainer, {"global_batch": 8} if case["sizes"] == "ranks" else {}
    if sampler is not None:
        base = type("WithOwnSampler", (base,), {"_get_train_sampler": lambda *_: sampler})
    memory, callbacks = _Remembering(), [_Hooks(script, model, data)]
    if case["callback"] == "early_stopping":
        # No gain is large enough, so it stops at the fourth evaluation of an epoch, or the fifth of every third step.
        callbacks.append(transformers.EarlyStoppingCallback(3 + (case["evaluation"] == "steps"), 10.0))
    elif case.has("callback"):
        callbacks.append(memory)
    if case["metrics"] == "computed":
        options["compute_metrics"] = lambda it: {"margin": float((it.predictions[:, 1] * (it.label_ids - 0.5)).mean())}
    trainer = base(
        model=model,
        args=_arguments(script),
        data_collator=collate,
        train_dataset=data,
        eval_dataset=list(HELD_OUT),
        optimizers=(script.optimizer(model.parameters()), None),
        callbacks=callbacks,
        **options,
    )
    if script.launch:
        script.launch.wait_for_the_others()
    trainer.train()
    trainer.save_model(f"{script.folder}/final")
    history: list[dict[str, Any]] = trainer.state.log_history
    weights, window = as_lists(model.state_dict()), list(memory.window)
    log("finished", step=trainer.state.global_step, weights=weights, memory=[window, memory.mean], history=history)
    return history


def _outputs(folder: str, history: list[dict[str, Any]]) -> Outputs:
    outputs = Outputs({}, {})
    for path in Path(folder).rglob("model.safetensors"):
        state = path.with_name("trainer_state.json")
        step = json.loads(state.read_text())["global_step"] if state.exists() else STEPS
        outputs.files[str(path.parent.relative_to(folder))] = {"step": step, "weights": as_lists(load_file(path))}
    for entry in history:
        outputs.logs.setdefault(entry["step"], {}).update({it: float(entry[it]) for it in _LOGGED if it in entry})
    return outputs


def train(launch: Launch) -> None:
    _run(Script(launch.case, launch))


def judge(case: Case, record: dict[str, Events], second_run_after: int | None) -> None:
    stock = Script(case, new_rate_after=second_run_after if case["event"] == "settings" else None)
    expected, folder = _outputs(stock.folder, _run(stock)), Launch(case, is_second_run=True).folder
    found = [compare(case, record, _outputs(folder, worker.history), expected) for worker in record["finished"]]
    log("verdict", differences=list(dict.fromkeys(each for of_worker in found for each in of_worker)))
