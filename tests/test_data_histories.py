"""Each drawn history of data trains every item once in a pass, or is refused by a hint that then works.

INSTEP_DATA_SEEDS=100:300 runs other seeds.
"""

import os

import pytest

from data_histories import History
from instep._sampling import rule
from instep._sampling.schedules import Schedule

SEEDS = range(*map(int, os.environ.get("INSTEP_DATA_SEEDS", "0:4").split(":")))
RUNS = 7


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", SEEDS)
def test_a_history_trains_each_item_once_in_a_pass(cluster, seed):
    History(cluster, seed).run_all(RUNS)


PLANTED = {
    "a mix ignores where its sets stand": (Schedule, "shifts", lambda self, _: (0,) * len(self.sources)),
    "a bare set may begin anywhere": (rule, "_check_bare", lambda *_: None),
    "any data may take over": (rule, "_has_made", lambda *_: True),
}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("bug, seed", list(zip(PLANTED, [5, 5, 3], strict=True)))
def test_it_finds_a_planted_bug(cluster, monkeypatch, bug, seed):
    monkeypatch.setattr(*PLANTED[bug])
    with pytest.raises(AssertionError, match=r"repeats items|a mistake was accepted"):
        History(cluster, seed).run_all(RUNS)
