"""A PyTorch program that writes down each step's samples, and the same training in one plain process."""

import json
import os
import time
from pathlib import Path

import torch

POSITIONS = 1 << 17  # More than a job of the check ever consumes.
CLIP = 1.0


def dealing(settings):
    if settings.get("sharded"):
        return {"global_batch": 36, "micro_batch": 2, "additive": settings.get("additive", False)}
    return {"global_batch": 31, "additive": True} if settings.get("additive") else {"global_batch": 7}


def build(large=0, sharded=False):
    """Returns a model in float64, so that rounding can't hide a wrong step, with its optimizer and scheduler."""
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(6, 8), torch.nn.Tanh(), torch.nn.Linear(8, 1)).double()
    if large:
        # It is not contiguous.
        model.large = torch.nn.Parameter(torch.randn(1000, large // 1000, dtype=torch.float64).t())
    if sharded:
        from torch.distributed.fsdp import fully_shard

        torch.distributed.init_process_group("gloo")
        for module in model[0], model:
            fully_shard(module)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.003)
    return model, optimizer, torch.optim.lr_scheduler.StepLR(optimizer, 20, 0.8)


def loss(model, samples):
    inputs = torch.sin(torch.tensor(samples, dtype=torch.float64)[:, None] * torch.arange(1, 7))
    targets = inputs.sum(1, keepdim=True)
    of_large = (model.large.square() - 2 * model.large * targets.mean()).mean() if hasattr(model, "large") else 0
    return (model(inputs) - targets).square().mean() + of_large


def weights(model):
    """Those of a large tensor are summed in runs."""
    whole = [each.full_tensor() if hasattr(each, "full_tensor") else each for each in model.parameters()]
    runs = (each.detach().reshape(-1, 1000 if each.numel() > 1000 else 1).sum(1) for each in whole)
    return torch.cat(list(runs)).tolist()


def distance_from_plain(batches, found, large):
    model, optimizer, scheduler = build(large)
    for batch in batches:
        optimizer.zero_grad()
        loss(model, batch).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        optimizer.step()
        scheduler.step()
    return float((torch.tensor(weights(model), dtype=torch.float64) - torch.tensor(found, dtype=torch.float64)).abs().max())


def main():
    import instep.torch

    record = Path(os.environ["FOLDER"], "events", f"{os.environ['NAME']}.{os.getpid()}").open("a", buffering=1)

    def note(kind, **facts):
        if not settings.get("sharded") or torch.distributed.get_rank() == 0:
            record.write(json.dumps({"kind": kind, "at": time.monotonic(), **facts}) + "\n")

    def on_apply(update):
        used = update["used"].nonzero()[0]
        samples = used.repeat(update["used"][used]).tolist()
        note("torch_apply", step=update.step, epoch=update.epoch, samples=samples)

    def on_commit(receipt):
        note("torch_receipt", step=receipt.step)

    settings = json.loads(os.environ["SETTINGS"])
    model, optimizer, scheduler = build(settings.get("large", 0), settings.get("sharded", False))
    if settings.get("sharded"):
        torch.distributed.all_gather_object(pids := [0, 0], os.getpid())
        note("start", seed=0, slot=0, pids=pids, until=settings["until"])
    options = {"scheduler": scheduler, "clip_grad_norm": CLIP, "on_apply": on_apply, "on_commit": on_commit}
    options |= dealing(settings)
    with instep.torch.join(model, optimizer, **options) as job:
        for step in job.steps(until=settings["until"]):
            if settings.get("additive"):
                note("torch_pass", step=step.number, samples=step.samples, kept=step.kept)
                # The hosts' speeds differ threefold, and change places.
                time.sleep(0.003 * len(step.samples) * (1 + (int(os.environ["NAME"][1:]) + step.number // 40) % 3))
            else:
                time.sleep(0.05)
            used = torch.zeros(POSITIONS, dtype=torch.int32)
            used[step.samples] = 1
            step.submit("used", used, "sum")
            loss(model, step.samples).backward()
            step.advance()
        note("torch_done", outcome=job.outcome, weights=weights(model))


if __name__ == "__main__":
    main()
