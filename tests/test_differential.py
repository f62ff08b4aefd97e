"""A few cases of each front of the differential test. `make differential` covers every pair of choices."""

import re
import sys

import pytest

from harness.cluster import ROOT, TESTS
from verification.differential.choices import FACTORS
from verification.differential.compare import differences
from verification.differential.drawing import covered_pairs, draw, parse, possible_pairs, spell

pytestmark = pytest.mark.timeout(900)

# A pause is left out, since it needs a short --patience, which a slow machine may exceed.
CASES = {
    "loop": [
        "1,event=settings,weight=tokens,optimizer=tensor_rate,schedule=cosine,start=weights,accelerate=yes,clip=yes",
        "2,event=kill,moment=epoch_end,sizes=micro_batch,loops=second_sampler,evaluation=shared,extra=average",
        "3,event=fork,sizes=batch,model=compiled,extra=module,data=shards,processes=fresh,optimizer=adamw",
    ],
    "groups": [
        "1,event=kill,weight=tokens,optimizer=adamw,clip=yes,group_size=3,evaluation=shared,extra=average",
        "2,event=settings,sizes=micro_batch,optimizer=momentum,start=checkpoint,data=tokens,freezing=in_step",
        "3,event=fork,sharded=no,group_size=3,weight=tokens,model=tied,scaler=yes,freezing=on_apply",
    ],
    "diloco": [
        "1,event=restart,freezing=on_apply,scaler=yes,optimizer=adamw,schedule=cosine,data=tokens",
        "2,event=loss,weight=zero,freezing=in_step,schedule=one_cycle,until=rounded,evaluation=shared",
        "3,event=join,workers=1,sizes=batch,weight=tokens,loops=stages,extra=average,clip=yes",
    ],
    "trainer": [
        "1,event=settings,schedule=linear,items=by_epoch,processes=fresh,checkpoints=newest,callback=window",
        "2,event=kill,moment=epoch_end,data=own_generator,evaluation=epoch,checkpoints=best,metrics=computed",
        "3,event=join,sizes=split,last_batch=short,items=augmented,optimizer=adamw,clip=yes",
        "3,sizes=split,loss=class_weights",
    ],
    "lightning": [
        "1,event=fork,checkpoints=newest,items=by_epoch,logs=torchmetrics,schedule=epoch,last_batch=short",
        "2,event=loss,moment=first_step,freezing=by_epoch,callback=numpy,sizes=ranks,logs=epoch",
        "3,event=restart,evaluation=epoch,checkpoints=steps,data=parquet,processes=fresh,length=epochs",
    ],
}


class OtherResult(AssertionError):
    """Both trainings have finished, with different weights or logs."""


def compare(cluster, *cases):
    for library in "datasets", "lightning":
        pytest.importorskip(library)
    command = [sys.executable, "-m", "verification.differential", "--jobs", "1", "--out", str(cluster.dir / "kept")]
    run = cluster.spawn("differential", [*command, *cases], {"PYTHONPATH": str(TESTS)}, cwd=ROOT)
    code = run.wait(880)
    if re.search(r"^    (weights|logs)\b", run.output(), re.MULTILINE):
        raise OtherResult(run.output())
    assert code == 0, run.output()


@pytest.mark.parametrize("front", FACTORS)
def test_programs_train_as_they_do_without_instep(cluster, front):
    compare(cluster, *(f"{front},{case}" for case in CASES[front]))


def test_additive_programs_train_as_they_do_without_instep(cluster):
    compare(
        cluster,
        "loop,4,event=loss,workers=3,additive=uneven,weight=tokens,scaler=yes,freezing=in_step,data=parquet",
        "groups,4,event=loss,additive=yes,sizes=micro_batch,weight=tokens,clip=yes,data=tokens",
    )


def test_groups_with_views_of_their_weights_go_on_after_a_kill(cluster):
    compare(
        cluster,
        "groups,5,event=blackout,save=snapshots,workers=1,group_size=3,optimizer=adamw,extra=late_views,meshes=two",
        "groups,6,event=kill,sharded=no,optimizer=with_views,extra=views,sync=last_pass,weight=tokens",
    )


def test_a_mix_trains_as_it_does_without_instep(cluster):
    compare(cluster, "loop,4,data=mix,event=new_sizes,sizes=micro_batch", "trainer,4,data=mix,event=kill")


def test_loader_processes_leave_a_samplers_order_alone(cluster):
    compare(cluster, "lightning,1,data=own_generator,processes=fresh")


def test_an_epoch_is_logged_although_the_writer_is_killed_at_its_end(cluster):
    compare(cluster, "lightning,4555,event=loss,moment=epoch_end,logs=epoch")


@pytest.mark.parametrize("front", FACTORS)
def test_the_drawn_cases_cover_every_pair_and_can_be_run_again(front):
    cases = draw(front, seed=0)
    assert covered_pairs(cases) == possible_pairs(front)
    assert [parse(spell(case)) for case in cases] == cases


@pytest.mark.parametrize("found", [{"a": [1.0001]}, {"a": [float("nan")]}, {"a": []}, {}, {"a": [1.0], "b": 0}])
def test_the_comparison_sees_a_difference(found):
    assert differences("weights", found, {"a": [1.0]})
