"""Jobs that 0.3.0 saved on `instep.data` replay, and go on with the very items that 0.3.0 gives them."""

import json
import shutil
import subprocess

import pytest

import instep
import released_data
from instep.data import mix
from released_archives import Release
from released_data import LAST, PROGRAMS, SAVED, items_of, numbers

RELEASE = Release("9aeb2be8", "0.3.0").checkout / ".venv/bin/python"


@pytest.mark.skipif(not RELEASE.exists(), reason="needs `make releases`")
@pytest.mark.timeout(900)
@pytest.mark.parametrize("ending", ["stopped", "killed"])
def test_each_goes_on_with_the_items_of_the_release(cluster, ending):
    (saved := cluster.dir / "saved").mkdir()
    subprocess.run([RELEASE, released_data.__file__, saved, ending], check=True, cwd=saved)

    def copy(name, folder):
        return shutil.copytree(saved / name, cluster.dir / folder).name

    def released(name):
        return json.loads((saved / f"{name}.json").read_text())

    for program in PROGRAMS:
        folder = copy(name := program.__name__, name)
        # The second run replays the step that converts the job.
        items = items_of(cluster, program, folder, SAVED + 2, is_killed=True, is_upgraded=True)
        items += items_of(cluster, program, folder, LAST, is_upgraded=True)
        assert items and items == released(name)["after"], name

    for name in "growing_batch", "sampler_with_begins_at", "mix_with_a_growing_batch", "sampler_of_a_mix":
        for other in other_shards, other_weights, one_set_of_the_mix:
            if other is not one_set_of_the_mix or "mix" in name:
                with pytest.raises(instep.StateMismatch, match="trained twice"):
                    items_of(cluster, other, copy(name, f"{name}, {other.__name__}"), LAST)

    with pytest.raises(instep.StateMismatch, match="pass begins_at=56 to that set"):
        items_of(cluster, left_set_in_a_mix, folder := copy("begins_at", "left"), LAST, is_upgraded=True)
    items = items_of(cluster, lambda run: left_set_in_a_mix(run, 56), folder, LAST, is_upgraded=True)
    assert sorted([item for item in items if item < 100][:35]) == sorted(numbers(0))

    items = released("samplers_in_turns")["before"]
    items = items[: 4 * released_data.FIRST] + items[4 * released_data.FIRST + 4 :][: 4 * (SAVED - released_data.FIRST)]
    items += items_of(cluster, into_a_mix, copy("samplers_in_turns", "mixed"), LAST)
    for number in 0, 1:
        own = [item for item in items if item // 100 == number]
        assert sorted(own[: len(numbers(number))]) == sorted(numbers(number))


def left_set_in_a_mix(run, begins_at=None):
    """0.3.0 has gone from the second of these to the first."""
    data = mix([numbers(1, begins_at=24), numbers(0, begins_at=begins_at)], {0: [1, 0], 56: [1, 1]})
    with run.join():
        run.by_index(data.__getitem__, states=[data])


def other_shards(run):
    with run.join():
        run.by_index(numbers(0, seed=1).__getitem__)


def other_weights(run):
    with run.join():
        run.by_index(mix([numbers(it) for it in range(3)], {0: [3, 1, 0], 31: [1, 0, 1]}).__getitem__)


def one_set_of_the_mix(run):
    with run.join():
        run.by_index(numbers(0).__getitem__)


def into_a_mix(run):
    """Both sets have had samplers that took over late, and the job is in a turn of the second."""
    with run.join():
        run.by_sampler(mix([numbers(0), numbers(1)], {0: [0, 1], 70: [1, 1]}))
