"""`all_gather` in Lightning's evaluations. This file must not compare a count of ranks, as its scripts may."""

import runpy

import pytest
import torch

from in_process import run_here
from test_trainers_together import Line, fit, in_the_clusters_folder  # noqa: F401

SCRIPT = """
import torch

def merge(module, gathered):
    return {}

def gather(module, rows):
    return merge(module, module.all_gather({{"rows": rows}})["rows"])
"""


def check_rows(cluster, expression):
    class Module(Line):
        def on_validation_epoch_end(self):
            results.append(gather(self, torch.eye(3)).tolist())

    (path := cluster.dir / "script.py").write_text(SCRIPT.format(expression))
    gather, results = runpy.run_path(str(path))["gather"], []
    trainer = run_here(cluster, lambda: fit(Module(), max_epochs=1, num_sanity_val_steps=1))
    trainer.validate(trainer.lightning_module, trainer.val_dataloaders, verbose=False)
    assert results == [torch.eye(3).tolist()] * 3, "the shape is wrong"


@pytest.mark.parametrize(
    "expression",
    [
        "gathered.sum(0) / module.trainer.world_size",
        "gathered.flatten(0, 1) if gathered.dim() > 2 else gathered",
        "gathered.flatten(0, 1) if module.trainer.world_size > 1 else gathered",
        "gathered if module.trainer.num_devices == 1 else gathered.flatten(0, 1)",
        "gathered.flatten(0, 1) if torch.distributed.is_initialized() else gathered",
    ],
)
def test_a_script_gets_the_shape_that_it_expects(cluster, expression):
    check_rows(cluster, expression)


@pytest.mark.xfail(
    reason="a call doesn't say which shape it expects",
    raises=pytest.RaisesExc(AssertionError, match="the shape is wrong"),
    strict=True,
)
def test_a_script_may_count_its_ranks_and_still_expect_their_dimension(cluster):
    check_rows(cluster, "module.trainer.world_size > 1 and module.print('ranks') or gathered.sum(0)")
