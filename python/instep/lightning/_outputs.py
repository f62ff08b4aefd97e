"""The callbacks' state and the loggers' folders, which pass from one writer to the next."""

import base64
import csv
import io
import json
from typing import Any

import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger, TensorBoardLogger
from lightning.pytorch.loggers.utilities import _log_hyperparams
from lightning_utilities.core.apply_func import apply_to_collection

from ..torch._plain import plain_model


def note_for_export(module: torch.nn.Module) -> dict[str, str]:
    """Tells `instep export --weights` which submodules `from_pretrained` can load."""
    paths: list[str] = []
    for path, each in plain_model(module).named_modules():
        is_pretrained = hasattr(each, "from_pretrained") and hasattr(each, "save_pretrained")
        if is_pretrained and not any(path.startswith(f"{outer}.") for outer in paths):
            paths.append(path)
    return {"pretrained": json.dumps([] if "" in paths else paths)}


class Outputs:
    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        self._versioned = [each for each in trainer.loggers if isinstance(each, CSVLogger | TensorBoardLogger)]
        self._summary = ""
        self._text = ""

    def to_notes(self) -> dict[str, str]:
        states = {each.state_key: state for each in self._trainer.callbacks if (state := each.state_dict())}
        # Most steps change nothing, and `torch.save` is slow.
        summary = repr(apply_to_collection(states, torch.Tensor, torch.Tensor.tolist))
        if summary != self._summary:
            torch.save(states, file := io.BytesIO())
            self._summary, self._text = summary, base64.b64encode(file.getvalue()).decode()
        return {"callbacks": self._text, "versions": json.dumps([logger.version for logger in self._versioned])}

    def load_notes(self, notes: dict[str, str]) -> None:
        for logger, version in zip(self._versioned, json.loads(notes["versions"]), strict=False):
            logger._version = version
        if notes["callbacks"] == self._text:
            return
        self._summary, self._text = "", notes["callbacks"]
        states = torch.load(io.BytesIO(base64.b64decode(self._text)), map_location="cpu", weights_only=True)
        for callback in self._trainer.callbacks:
            if state := states.get(callback.state_key):
                if isinstance(callback, ModelCheckpoint):
                    callback.dirpath = state["dirpath"]
                callback.load_state_dict(state)

    def open_loggers(self, *, is_resumed: bool) -> None:
        for logger in self._trainer.loggers:
            if isinstance(logger, CSVLogger) and is_resumed:
                _continue_csv(logger)
        if getattr(self._trainer, "enable_autolog_hparams", True):
            _log_hyperparams(self._trainer)


def _continue_csv(logger: Any) -> None:
    """A new `CSVLogger` deletes the file that it finds."""
    files, path = logger._fs, f"{logger.log_dir}/metrics.csv"
    kept = f"{path}.kept"
    if files.isfile(path):
        files.mv(path, kept)
    writer = logger.experiment
    if files.isfile(kept):
        files.mv(kept, path)
        with files.open(path, "r", newline="") as file:
            writer.metrics_keys = next(csv.reader(file), [])
