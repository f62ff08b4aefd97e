"""A trainer's fork runs the old job's script, in that job's folder."""

import json
from pathlib import Path
from unittest import mock

import pytest
import transformers
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger

import instep.transformers
from in_process import Killed, run_here
from instep.transformers._checkpoints import make_subfolder
from instep.transformers._run import TrainerRun
from test_trainers_together import Line, contents, fit, fork_at, in_the_clusters_folder, out  # noqa: F401
from test_transformers import ALONE, make_trainer

pytestmark = pytest.mark.timeout(900)


def test_a_forks_callback_finds_what_the_script_has_put_into_output_dir(cluster):
    class Logging(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            for name in "log.txt", "samples/train/log.txt":
                with Path(args.output_dir, name).open("a") as file:
                    file.write(Path(args.output_dir, "mark.txt").read_text())

    def run(steps, mark):
        settings = {"max_steps": steps, "eval_strategy": "no", "save_steps": 3, "lr_scheduler_type": "constant"}
        trainer = make_trainer(instep.transformers.Trainer, out(), settings, callbacks=[Logging()])
        (out() / "samples/train").mkdir(parents=True, exist_ok=True)
        (out() / "mark.txt").write_text(mark)
        trainer.train()
        trainer.save_model()

    run_here(cluster, lambda: run(2, "a"), env=ALONE)
    fork_at(cluster, 2)
    for steps in 3, 4:
        run_here(cluster, run, {"steps": steps, "mark": "b"}, folder="fork", env=ALONE)
    (own,) = out().glob("_fork-*")
    assert [(folder / "log.txt").read_text() for folder in (out(), out() / "samples/train", own)] == [
        "aa",
        "aa",
        "aabb",
    ]
    assert not {"checkpoint-2", "model.safetensors"} & {path.name for path in own.iterdir()}


def test_a_forks_subfolder_keeps_a_link_only_if_it_has_the_target(tmp_path):
    for name in "out/checkpoint-2/inner", "out/samples/2", "scratch/train":
        (tmp_path / name).mkdir(parents=True)
    links = {"latest": "checkpoint-2", "samples/best": "../checkpoint-2", "samples/last": "2", "logs": "../scratch"}
    for name, target in links.items():
        (tmp_path / "out" / name).symlink_to(target)
    make_subfolder(str(tmp_path / "out"), "_fork-1")
    own = tmp_path / "out/_fork-1"
    found = {str(it.relative_to(own)): it.is_symlink() and str(it.readlink()) for it in own.rglob("*")}
    assert found == {"samples": False, "samples/2": False, "samples/last": "2", "logs": False, "logs/train": False}


def test_a_lightning_forks_hooks_may_write_into_its_new_log_dir(cluster):
    class Module(Line):
        def on_train_start(self):
            Path(self.trainer.log_dir, "began.txt").write_text(str(self.global_step))

    def run(epochs):
        fit(Module(), ModelCheckpoint(), logger=CSVLogger(out(), ""), max_epochs=epochs)

    run_here(cluster, lambda: run(1))
    fork_at(cluster, 4)
    run_here(cluster, lambda: run(2), folder="fork")
    assert [contents()[out() / f"version_{it}/began.txt"] for it in range(2)] == [b"0", b"4"]


def test_a_fork_takes_a_subfolder_if_the_old_jobs_folder_is_unknown(cluster):
    def without_folder(run, stock=TrainerRun.write_notes):
        latest, history = stock(run)
        counters = {name: it for name, it in json.loads(latest["counters"]).items() if name != "output_dir"}
        return latest | {"counters": json.dumps(counters)}, history

    def run(steps):
        settings = {"max_steps": steps, "eval_strategy": "no", "lr_scheduler_type": "constant"}
        settings |= {"save_strategy": "steps" if steps > 2 else "no"}
        make_trainer(instep.transformers.Trainer, out(), settings).train()

    with mock.patch.object(TrainerRun, "write_notes", without_folder):
        run_here(cluster, lambda: run(2), env=ALONE)
    fork_at(cluster, 2)
    run_here(cluster, lambda: run(4), folder="fork", env=ALONE)
    assert [path.parent.name[:6] for path in out().rglob("checkpoint-*")] == ["_fork-"]


def test_a_fork_of_step_0_takes_a_subfolder(cluster):
    class Kill(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            raise Killed

    def run(*callbacks):
        settings = {"max_steps": 2, "eval_strategy": "no"}
        make_trainer(instep.transformers.Trainer, out(), settings, callbacks=list(callbacks)).train()

    run_here(cluster, lambda: run(Kill), env=ALONE)
    fork_at(cluster, 0)
    run_here(cluster, run, folder="fork", env=ALONE)
    assert [path.parent.name[:6] for path in out().rglob("checkpoint-*")] == ["_fork-"]
