"""Trains additive jobs on one GPU, through two losses in one step, and compares their weights with a plain process's.

    PYTHONPATH=tests python tests/gpu/additive.py [DEVICE]

NCCL refuses two processes on one GPU, so groups use Gloo.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader

import instep.torch
import through_losses
from group_training import whole
from harness import Cluster, log
from test_torch_additive import CLIP, MICRO_BATCH, backward, build, data_set, optimizer_of, tokens_of, train_plainly

PROCESSES = {"alone": None, "replicated": 2, "sharded": 2}


def train(way, device):
    if device == "cuda":
        torch.cuda.set_device(0)
    model = build(device)
    if PROCESSES[way]:
        torch.distributed.init_process_group("gloo")
    if way == "sharded":
        torch.distributed.fsdp.fully_shard(model, mesh=torch.distributed.init_device_mesh(device, (2,)))
    data, sizes = data_set(), {"global_batch": through_losses.GLOBAL_BATCH, "micro_batch": MICRO_BATCH}
    with instep.torch.join(model, optimizer_of(model), clip_grad_norm=CLIP, additive=True, **sizes) as job:
        sampler = data.sampler(job)
        for step, items in sampler.steps(DataLoader(data, batch_sampler=sampler, collate_fn=list)):
            through_losses.begin_pass(job, step)
            if items:
                step.weight = tokens_of(items).sum()
                backward(model, items, MICRO_BATCH, skips_rare=way == "alone")
            step.advance()
        weights = torch.cat([whole(each).flatten() for each in model.state_dict().values()])
        log("result", step=job.applied, weights=weights.tolist())


def is_right(way, device):
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), cold=True) as cluster:
        try:
            arguments, processes = {"way": way, "device": device}, PROCESSES[way]
            passes = through_losses.run(cluster, train, arguments, workers=3 if processes else 4, processes=processes)
            assert any(each.kept for each in passes) and through_losses.repeated(passes) == 0
            results = cluster.events("result")
            assert results
            for result in results:
                assert result.weights == pytest.approx(train_plainly(result.step, way), abs=1e-6)
        except AssertionError:
            print(f"WRONG {way}\n{traceback.format_exc()}{cluster.hosts[0].output()[-1800:]}", flush=True)
            return False
        print(
            f"right {way}: {len(results)} processes, {sum(bool(each.kept) for each in passes)} later passes", flush=True
        )
        return True


if __name__ == "__main__":
    device = (*sys.argv[1:], "cuda")[0]
    sys.exit(not all([is_right(way, device) for way in PROCESSES]))
