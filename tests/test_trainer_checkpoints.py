"""What the Trainer concludes from the checkpoints that it finds in its folder."""

import os

import pytest

from instep.transformers._checkpoints import _times_of_checkpoints


@pytest.mark.parametrize("left", ["trainer_state.json", "model.safetensors", "head.pt"])
def test_a_checkpoint_that_a_callback_made_again_is_older_than_later_steps(tmp_path, left):
    for time, (step, name) in enumerate([(500, left), (12, left), (16, left), (4, "head.pt")], 1):
        (folder := tmp_path / f"checkpoint-{step}").mkdir()
        (folder / name).touch()
        for path in folder / name, folder:
            os.utime(path, (time, time))
    times = _times_of_checkpoints(str(tmp_path), 20)
    assert [it.name for it in sorted(times, key=times.get)] == [f"checkpoint-{it}" for it in (500, 4, 12, 16)]
