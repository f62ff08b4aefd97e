"""The parts of the trainers' shared loop that need no job."""

import collections
import dataclasses
import datetime
import os
import pathlib
import threading

import numpy as np
import pytest
import torch
from torch.nn import functional

import instep
from instep._local import Local
from instep._trainers import pickles
from instep._trainers.callback_states import CallbackStates
from instep._trainers.drafts import Draft, Folder
from instep._trainers.hooks import HookChanges
from instep._trainers.losses import weight_of_part


def test_a_buffer_that_a_repeated_hook_sets_to_none_is_put_back():
    model = torch.nn.BatchNorm1d(2)
    with HookChanges(model, Local(())).keeping_buffers():
        model.running_var = None
    assert model.running_var.tolist() == [1, 1]


@pytest.mark.parametrize("scheme", ["", "memory://"])
def test_a_writer_that_was_paused_after_its_check_can_neither_publish_nor_delete(tmp_path, scheme):
    folder = Folder(f"{scheme}{tmp_path}")
    paused, later = Draft.create(folder, 4), Draft.create(folder, 8)
    for name in "best", "last":
        folder.files.pipe_file(f"{later.contents}/{name}", b"8")
    assert later.publish([])
    folder.files.makedirs(paused.contents, exist_ok=True)
    folder.files.pipe_file(f"{paused.contents}/best", b"4")
    assert not paused.publish(["last"])
    for draft in paused, later:
        draft.remove()
    assert [folder.files.cat_file(path) for path in folder.files.find(folder.path)] == [b"8", b"8"]


@dataclasses.dataclass
class Score:
    value: float


def test_a_callbacks_state_comes_back_whole_or_is_refused():
    window, counts = collections.deque([1], 3), collections.defaultdict(list, {1: [2]})
    values = [np.float32(2), np.arange(3), torch.ones(2).bfloat16(), window, counts, {1}, b"x", Score(1.5)]
    values += [pathlib.Path("out"), datetime.timedelta(1), torch.float16]
    assert repr(pickles.load(pickles.dump(values))) == repr(values)
    for value in threading.Lock(), os.getcwd, lambda: 0:
        with pytest.raises(instep.UsageError, match="no other worker could load"):
            pickles.dump({"key": value})


def test_a_running_worker_loads_only_what_the_writer_alone_has_changed():
    own, writers, loaded = {"seconds": 0, "uploads": 0}, {"seconds": 0, "uploads": 0}, []
    writer, other = (CallbackStates(lambda it=it: {"callback": it}, loaded.append) for it in (writers, own))
    for step in range(1, 4):
        own["seconds"] = step + 0.5
        writers.update(seconds=step, uploads=step // 2)
        for each in writer, other:
            each.note()
        for each in writer, other:
            each.follow(writer.to_text(), has_missed=False)
    assert loaded == [{"callback": {"uploads": 1}}]
    other.follow(writer.to_text(), has_missed=True)
    assert loaded[1:] == [{"callback": writers}]


LABELS, WEIGHTS = torch.tensor([0, 1, 1, 2]), torch.tensor([1.0, 9.0, 2.0])


@pytest.mark.parametrize(
    ("loss", "weight"),
    [
        (lambda it: it.square().mean(), 4),
        (lambda it: functional.mse_loss(it, it.detach()) - 0.1 * it.mean(), 4),
        (lambda it: functional.l1_loss(it, it.detach()), 4),
        (lambda it: functional.binary_cross_entropy_with_logits(it, it.detach().sigmoid()), 4),
        (lambda it: it.sum() / len(it), 4),
        (lambda it: functional.cross_entropy(it, LABELS) + it.mean(), 4),
        (lambda it: functional.cross_entropy(it, LABELS, label_smoothing=0.1), 4),
        (lambda it: functional.cross_entropy(it, LABELS, WEIGHTS).mean(), 21),
        (lambda it: functional.cross_entropy(it, LABELS, ignore_index=1), 2),
        (lambda it: functional.cross_entropy(it, LABELS, WEIGHTS) + it.mean(), None),
        (lambda it: (it[:, 0] * WEIGHTS[LABELS]).sum() / WEIGHTS[LABELS].sum(), None),
        (lambda it: functional.cross_entropy(it @ it.T, torch.arange(4)), None),
        (lambda it: functional.logsigmoid(it @ it.detach().T).sum(1).mean(), None),
        (lambda it: torch.cdist(it, it).mean(), None),
        (lambda it: (it[:, None] - it[None]).relu().mean(), None),
        (lambda it: functional.cosine_similarity(it[:, None], it[None], dim=2).mean(), None),
        (lambda it: functional.cross_entropy(it, LABELS) * len(it), None),
        (lambda it: it.mean() / len(it), None),
        (lambda it: it.sum(), None),
        (lambda it: functional.cross_entropy(it @ torch.cat([it, -it]).T, torch.arange(4)), None),
        (lambda it: functional.cosine_similarity(it[:, None], torch.cat([it, -it])[None], dim=2).mean(), None),
        (lambda it: it.repeat(1, 4).sum(0).sqrt().mean(), None),
        (lambda it: it.repeat(1, 4).T.flatten(1).sum(-1).sqrt().mean(), None),
        (lambda it: torch.nn.Linear(3, 1)(it - it.mean(0)).mean(), None),
        (lambda it: torch.nn.Linear(3, 1)(it / it.std()).mean(), None),
        (lambda it: torch.nn.Linear(3, 1)(it + it.roll(1, 0)).mean(), None),
        (lambda it: it.softmax(-2).mean(), None),
        (lambda it: functional.batch_norm(it, None, None, training=True).mean(), None),
        (lambda it: (it - it.mean(-1, keepdim=True)).softmax(1).mean(), 4),
        (lambda it: functional.normalize(it.repeat(1, 4)).mean(), 4),
        (lambda it: torch.stack([it] * 4).mean(0).mean(), 4),
        (lambda it: (it @ functional.normalize(torch.nn.Linear(3, 8).weight).T).mean(), 4),
        (lambda it: it.square().mean().sqrt(), None),
    ],
)
def test_a_part_of_a_batch_counts_by_what_its_loss_divides_by(loss, weight):
    assert weight_of_part(loss(torch.nn.Linear(2, 3)(torch.ones(4, 2))) / 1, 4) == weight


@pytest.mark.parametrize("autocast", [False, True])
@pytest.mark.parametrize("product", [functional.linear, torch.cdist])
def test_a_frozen_output_layer_is_told_from_keys_of_the_same_shape(product, autocast):
    model = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.Linear(3, 8, bias=False).requires_grad_(False))
    for matrix, weight in (model[1].weight, 4), (torch.randn(8, 3), None):
        with torch.autocast("cpu", enabled=autocast):
            loss = functional.cross_entropy(product(model[0](torch.ones(4, 2)), matrix), LABELS)
        assert weight_of_part(loss, 4, model=model) == weight
