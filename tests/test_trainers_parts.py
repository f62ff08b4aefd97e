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

import instep
from instep._checks.local import Local
from instep._trainers import pickles
from instep._trainers.callback_states import CallbackStates
from instep._trainers.drafts import Draft, Folder
from instep._trainers.hooks import HookChanges


def test_a_buffer_that_a_repeated_hook_sets_to_none_is_put_back():
    model = torch.nn.BatchNorm1d(2)
    with HookChanges(model, Local(())).undone():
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
