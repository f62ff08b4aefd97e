"""The PyTorch adapter across a loss and a join. Each recipe is run once, and the tests read its record."""

import functools
import itertools

import pytest
import torch

import instep.torch
from torch_churn import HASTY, JOINER, LATECOMER, SEED, TIED, churn, leaves
from torch_recipes import CLIP, DATA, ITEMS, RECIPES, is_poisoned

every_recipe = pytest.mark.parametrize("name", RECIPES)
pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    # On tensors this small, the reference would spend its time waking threads.
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield functools.cache(lambda name: churn(name, tmp_path_factory.mktemp(name)))
    torch.set_num_threads(threads)


@every_recipe
def test_every_step_is_the_one_that_plain_pytorch_takes(runs, name):
    """Accumulation, checkpointing, tied and unused weights, BatchNorm, clipping, the scheduler and the scaler."""
    run = runs(name)
    for step in run.steps():
        before, after, expected = leaves(run.state(step - 1)), leaves(run.state(step)), leaves(run.redone(step))
        assert after.keys() == expected.keys(), step
        for key, value in expected.items():
            if isinstance(value, torch.Tensor):
                change = (value.double() - before.get(key, 0)).norm()
                assert after[key].dtype == value.dtype
                assert (after[key].double() - value).norm() <= run.recipe.tolerance * change, (step, key)
            else:
                assert after[key] == value, (step, key)


@every_recipe
def test_joiners_with_other_seeds_and_more_threads_have_the_members_bits(runs, name):
    run = runs(name)
    assert len(run.cluster.events("receipt", host=JOINER)) >= 16
    assert len(run.cluster.events("receipt", host=LATECOMER)) >= 8
    assert run.cluster.events("apply", host=JOINER, replayed=True)
    assert not run.cluster.events("apply", host=LATECOMER, step=1)
    assert {event.threads for event in run.cluster.events("apply")} == {1}
    for step in run.steps():
        first, *others = map(leaves, run.states(step))
        for other in others:
            assert other.keys() == first.keys()
            for key, value in first.items():
                if torch.is_tensor(value):
                    assert torch.equal(value, other[key]) and value.stride() == other[key].stride(), (step, key)
                else:
                    assert value == other[key], (step, key)


@every_recipe
def test_a_refused_step_leaves_no_gradients(runs, name):
    cluster = runs(name).cluster
    (death,) = cluster.events("dying")
    assert cluster.events("refused", host=TIED, step=death.step)
    assert all(refusal.clean for refusal in cluster.events("refused"))


def test_hooks_submit_during_backward_despite_accumulation_and_checkpointing(runs):
    receipts = runs("tangle").cluster.events("receipt", host=JOINER)
    always_used = ["embed.weight", "twice.weight", "twice.bias", "norm.weight", "norm.bias", "head.bias"]
    assert receipts[0].early == 0
    assert len(receipts[15].items) > 2 and receipts[15].early >= len(always_used)


def test_a_backward_pass_after_the_gradient_has_gone_costs_one_attempt(runs):
    cluster = runs("scaled").cluster
    (refusal,) = cluster.events("refused", surprise=True)
    assert cluster.events("refused", host=TIED, step=refusal.step)
    assert cluster.events("receipt", host=HASTY, step=refusal.step)


def test_a_parameter_that_nobody_used_is_left_alone(runs):
    run = runs("tangle")
    seen = set()
    for step in itertools.filterfalse(is_poisoned, run.steps()):
        users = [bool((DATA[receipt.items, 0] == 3).any()) for receipt in run.receipts(step)]
        before, after = run.state(step - 1)["model"], run.state(step)["model"]
        assert torch.equal(before["seldom.weight"], after["seldom.weight"]) != any(users)
        assert all(torch.equal(before[key], after[key]) for key in ("never.weight", "frozen.weight", "constant"))
        seen.add("all" if all(users) else "some" if any(users) else "none")
    assert seen >= {"some", "none"}


def test_a_worker_with_no_samples_keeps_in_step(runs):
    idle = runs("starved").cluster.events("receipt", samples=[])
    assert len(idle) >= 16 and all(receipt.items == [] for receipt in idle)


def test_batch_norm_statistics_move(runs):
    run = runs("tangle")
    model = run.state(run.steps()[-1])["model"]
    assert model["norm.num_batches_tracked"] > len(run.steps()) and model["norm.running_mean"].all()


@pytest.mark.parametrize("name", ["tangle", "scaled"])
def test_a_step_that_is_not_finite_on_one_worker_is_skipped_by_all(runs, name):
    run = runs(name)
    assert run.cluster.events("receipt", host=JOINER, skipped=True)
    for step in run.steps():
        receipts = run.receipts(step)
        poisoned = is_poisoned(step) and any(item % 2 == 0 for receipt in receipts for item in receipt.items)
        assert all(receipt.skipped == poisoned for receipt in receipts)
    assert any(receipt.grad_norm > CLIP for receipt in run.cluster.events("receipt", skipped=False))


def test_the_scale_both_grows_and_backs_off(runs):
    run = runs("scaled")
    scales = [run.state(step)["scaler"]["scale"] for step in run.steps()]
    assert {later / earlier for earlier, later in itertools.pairwise(scales)} == {0.5, 1, 2}


@pytest.mark.parametrize("name", ["scaled", "bfloat16"])
def test_gradients_travel_as_bfloat16(runs, name):
    assert {event.wire for event in runs(name).cluster.events("apply")} == {"bfloat16"}


@every_recipe
def test_the_loader_gives_each_step_its_own_samples_and_the_cursor_stays_exact(runs, name):
    run, shuffle = runs(name), instep.torch.Shuffle(ITEMS, SEED)
    consumed = []
    for step in run.steps():
        for receipt in run.receipts(step):
            assert receipt.items == [shuffle(position) for position in receipt.samples]
            consumed += receipt.samples
        fresh, owed = receipt.cursor
        assert sorted(consumed + owed) == list(range(fresh))
