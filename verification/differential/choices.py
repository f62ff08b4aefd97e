"""What the manual lets a program choose, and which choices can't be combined. The first of each is the default."""

from typing import NamedTuple

_COMMON = {
    "event": "no kill loss blackout pause join restart settings fork",
    "moment": "middle first_step epoch_end",
    "workers": "2 1 3",
    "save": "log snapshots",
    "processes": "no fresh persistent",
    "clip": "no yes",
    "compiled_step": "no yes",
}
_LOOPS = _COMMON | {
    # Under a trainer, a job keeps its `global_batch`.
    "event": _COMMON["event"] + " new_sizes",
    "sizes": "global_batch batch micro_batch",
    "model": "plain tied checkpointing compiled",
    "optimizer": "sgd momentum adamw portable tensor_rate two handwritten",
    "schedule": "no cosine one_cycle warmup",
    "scaler": "no yes",
    "weight": "no tokens",
    "extra": "no average module",
    "freezing": "no in_step on_apply",
    "data": "sampler positions unshuffled shards tokens parquet stream mix",
    "evaluation": "no shared own aside",
    "loops": "one stages second_sampler",
    "start": "no weights checkpoint",
    "ending": "advance commit",
}
# Under "uneven", each worker takes another time for a sample, and those times change in the middle of the job.
_STEPS = _LOOPS | {
    "schedule": _LOOPS["schedule"] + " on_apply",
    "overlap": "yes no",
    "additive": "no yes uneven",
    # These keep views of the weights in the state: from before `join`, or from a step on.
    "optimizer": _LOOPS["optimizer"] + " with_views",
    "extra": _LOOPS["extra"] + " views late_views",
}
# Under "last_pass", the loop tells FSDP or a wrapper of DDP to combine the gradients only in a step's last pass.
_GROUPS = {"group_size": "2 3 4", "sharded": "yes no partly", "meshes": "one two", "sync": "no last_pass"}
_TRAINERS = _COMMON | {
    # Under "split" a step has a single batch, so all workers but one are idle.
    "sizes": "accumulated split ranks",
    "last_batch": "whole short",
    "loss": "mean class_weights ignored_labels sum",
    "optimizer": "momentum adamw portable",
    "data": "shuffled unshuffled own_generator set_epoch shards parquet mix",
    "items": "fixed by_epoch augmented",
    "evaluation": "no epoch steps",
    "checkpoints": "no steps epoch newest best",
    "callback": "no early_stopping window numpy",
    "freezing": "no by_epoch",
    "length": "steps epochs",
}
_FRONTS = {
    "loop": _STEPS | {"accelerate": "no yes"},
    "groups": _STEPS | _GROUPS,
    "diloco": _LOOPS | {"weight": "no tokens zero", "until": "exact rounded", "local": "optimizer no"},
    "trainer": _TRAINERS
    | {"schedule": "no linear cosine", "metrics": "loss computed", "callback": "no early_stopping window"},
    "lightning": _TRAINERS | {"schedule": "no step epoch", "logs": "step epoch torchmetrics", "on_apply": "no yes"},
}
FACTORS = {front: {name: text.split() for name, text in factors.items()} for front, factors in _FRONTS.items()}


class Exclusion(NamedTuple):
    """No case on these fronts has one of the given choices for each of the factors."""

    fronts: str
    choices: dict[str, str]

    def forbids(self, row: dict[str, str]) -> bool:
        return all(row.get(factor) in values.split() for factor, values in self.choices.items())


_EXCLUSIONS = [
    # Somebody must be left to go on.
    Exclusion("loop groups diloco trainer lightning", {"workers": "1", "event": "loss pause"}),
    # `join` refuses these.
    Exclusion("loop groups", {"additive": "yes uneven", "sizes": "batch"}),
    Exclusion("groups", {"sharded": "partly", "scaler": "yes"}),
    # A sharded group takes a micro-batch for each of its processes at a time, and the global batch is 8.
    Exclusion("groups", {"sharded": "yes partly", "group_size": "3", "sizes": "micro_batch"}),
    # The manual does not say whether local steps that are dropped leave a trace in the inner optimizer's moments.
    Exclusion("diloco", {"optimizer": "momentum adamw portable handwritten", "event": "kill loss pause"}),
    Exclusion("diloco", {"optimizer": "momentum adamw portable handwritten", "evaluation": "aside"}),
    # These need a metric, also without instep.
    Exclusion("trainer lightning", {"evaluation": "no", "checkpoints": "best"}),
    Exclusion("trainer lightning", {"evaluation": "no", "callback": "early_stopping"}),
    # Persistent processes keep the data set as it was when they began, also without instep.
    Exclusion("trainer lightning", {"processes": "persistent", "items": "by_epoch"}),
    # DDP pads a short batch with other items, so no stock training is the same.
    Exclusion("trainer lightning", {"sizes": "ranks", "last_batch": "short"}),
    # One process with a larger batch stands in for Lightning's ranks, which is the same only for a plain mean.
    Exclusion("lightning", {"sizes": "ranks", "loss": "class_weights ignored_labels sum"}),
]


def exclusions(front: str) -> list[Exclusion]:
    return [each for each in _EXCLUSIONS if front in each.fronts.split()]
