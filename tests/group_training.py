"""A small language model that workers of any number of processes train, and one plain process that judges each step.

The model has tied weights, tensors with fewer rows than there are processes, and one that fills several blocks of the
state. Samples have from 0 to 4 tokens, so weights are unequal, and a process's mean may be over no tokens at all.
"""

import os
import signal
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor
from torch.utils.checkpoint import checkpoint

import instep
import instep.torch
from harness import await_flag, first_to, flagged, host_name, log

WORDS, WIDTH, LENGTH, MOST_SAMPLES = 11, 6, 4, 40_000


@dataclass
class Recipe:
    is_sharded: bool = True
    optimizer: str = "AdamW"
    batch: int | None = 2
    global_batch: int | None = None
    micro_batch: int | None = None
    samples: int | None = None
    clip: float = 0.5
    is_mixed: bool = False
    """Weights in float32, and results in bfloat16. If it is sharded, the passes compute in that too."""
    checkpoints: bool = False
    compiles: bool = False
    holds_gradients_back: bool = False
    """No reduce-scatter before a step's last micro-batch. One attempt is given up before that."""
    leaves_root_plain: bool = False
    evaluates: bool = False
    has_average: bool = False
    has_ddp: bool = False
    has_scaler: bool = False
    overflows_in: int | None = None
    """A step in which one element of one shard's gradient is infinite."""
    fails_in: str | None = None
    """In one attempt, an exception ends the "forward" or the "backward" pass in every process."""
    leaves_failed_step: bool = False
    """The loop then goes on without `abort`."""
    reduces_unused: bool = False
    """Only samples whose number ends in 1 use one layer, and FSDP is told to give it a gradient of zeros otherwise."""
    draws_in: int | None = None
    """A step in which `on_apply` adds noise to the weights."""
    hidden: int = 200
    device: str = "cpu"
    backend: str = "gloo"


class Overflow(torch.autograd.Function):
    @staticmethod
    def forward(_, weight):
        return weight.new_zeros(())

    @staticmethod
    def backward(_, outer):
        return nn.functional.pad(outer.new_full((1,), torch.inf), (WORDS - 1, 0))


class Block(nn.Module):
    def __init__(self, hidden, checkpoints):
        super().__init__()
        self.checkpoints = checkpoints
        self.norm = nn.LayerNorm(WIDTH)
        self.layers = nn.Sequential(nn.Linear(WIDTH, hidden), nn.Tanh(), nn.Linear(hidden, hidden), nn.Tanh())
        self.out, self.gate = nn.Linear(hidden, WIDTH), nn.Linear(WIDTH, 1)

    def forward(self, x):
        normed = self.norm(x)
        hidden = checkpoint(self.layers, normed, use_reentrant=False) if self.checkpoints else self.layers(normed)
        return x + self.out(hidden) * self.gate(x).sigmoid()


class Model(nn.Module):
    def __init__(self, recipe):
        super().__init__()
        self.embed = nn.Embedding(WORDS, WIDTH)
        self.blocks = nn.ModuleList(Block(hidden, recipe.checkpoints) for hidden in (recipe.hidden, 5))
        self.head = nn.Linear(WIDTH, WORDS)
        self.register_buffer("level", torch.zeros(()))
        self.rare = nn.Linear(WIDTH, WIDTH) if recipe.reduces_unused else None

    def forward(self, words, overflows=False, are_rare=None):
        x = self.embed(words)
        for block in self.blocks:
            x = block(x)
        if self.rare and are_rare.any():
            x = x + self.rare(x) * are_rare[:, None, None]
        return self.head(x) + Overflow.apply(self.head.bias) if overflows else self.head(x)


class Lars(torch.optim.Optimizer):
    """Each tensor's step is a share of its norm, which is a sum over all its shards."""

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weight in (each for each in group["params"] if each.grad is not None):
                weight -= group["lr"] * weight.grad * (weight.norm() + 0.1) / (weight.grad.norm() + 0.01)


class Muon(torch.optim.Optimizer):
    """The iteration of `torch.optim.Muon`, which has it in bfloat16, in the weights' own type."""

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weight in (each for each in group["params"] if each.grad is not None):
                update = weight.grad / (weight.grad.norm() + 1e-7)
                for _ in range(5 if weight.dim() == 2 and len(weight) > 1 else 0):
                    gram = update @ update.T
                    update = 3.4445 * update + (-4.775 * gram + 2.0315 * gram @ gram) @ update
                weight -= group["lr"] * update


def plain_model(recipe, seed=0, device="cpu"):
    torch.manual_seed(seed)
    model = Model(recipe).to(device, torch.float32 if recipe.is_mixed else torch.float64)
    model.head.weight = model.embed.weight
    return model


def shard(model, recipe):
    options = {"mesh": torch.distributed.init_device_mesh(recipe.device, (torch.distributed.get_world_size(),))}
    if recipe.is_mixed:
        options["mp_policy"] = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    for index, block in enumerate(model.blocks):
        if recipe.compiles:
            model.blocks[index] = block = torch.compile(block, backend="aot_eager")
        fully_shard(block, **options)
    if not recipe.leaves_root_plain:
        fully_shard(model, **options)
    if recipe.reduces_unused:
        model.set_reduce_scatter_unused_params(True)
    return model


def optimizer_of(model, recipe):
    if recipe.optimizer == "SGD":
        return torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    if own := {"LARS": Lars, "Muon": Muon}.get(recipe.optimizer):
        return own(model.parameters(), {"lr": 0.01})
    kind = instep.torch.AdamW if recipe.optimizer == "portable" else getattr(torch.optim, recipe.optimizer)
    return kind(model.parameters(), 0.003, eps=1e-4)


def tokens_in(samples):
    return sum(sample * 7 % 11 % (LENGTH + 1) for sample in samples)


def summed_loss(model, samples, overflows=False):
    words = torch.tensor([[(sample * 3 + at * at * sample + at) % WORDS for at in range(LENGTH)] for sample in samples])
    counts = torch.tensor([tokens_in([sample]) for sample in samples])
    targets = ((words * 2 + 1) % WORDS).masked_fill(torch.arange(LENGTH) >= counts[:, None], -100)
    words, targets = (it.to(next(model.parameters()).device) for it in (words, targets))
    logits = model(words, overflows, torch.tensor(samples) % 10 == 1).flatten(0, 1).double()
    # As with a loss that is masked by a product, a mean over no tokens has a gradient of NaN.
    return nn.functional.cross_entropy(logits, targets.flatten(), reduction="sum") + 0 * logits.sum()


def move_buffer(model, samples):
    """Towards a mean over the tokens, so that the weighted mean of the processes' buffers is the plain process's."""
    if tokens := tokens_in(samples):
        model.level.mul_(0.5).add_(sum(sample % 5 * tokens_in([sample]) for sample in samples) / tokens)


def compute(model, recipe, step, scaler=None):
    step.weight = tokens = tokens_in(step.samples)
    size = recipe.micro_batch or max(1, len(step.samples))
    for start in range(0, len(step.samples), size):
        if recipe.holds_gradients_back:
            model.set_requires_gradient_sync(start + size >= len(step.samples))
        loss = summed_loss(model, step.samples[start : start + size], step.number == recipe.overflows_in) / tokens
        (scaler.scale(loss) if scaler else loss).backward()


def fail_in_pass(model, which):
    def fail(*_):
        raise MemoryError

    def fail_later(_, __, output):
        output.register_hook(fail)

    with model.blocks[0].out.register_forward_hook(fail if which == "forward" else fail_later):
        summed_loss(model, [1, 2, 3]).backward()


def whole(tensor):
    """A copy in host memory."""
    if not isinstance(tensor, DTensor):
        return tensor.detach().to("cpu", copy=True)
    if tensor.is_cpu or tensor.device_mesh.size() == 1:
        return whole(tensor.full_tensor())
    # This keeps the test's own gathering off the device.
    parts = [None] * tensor.device_mesh.size()
    torch.distributed.all_gather_object(parts, whole(tensor.to_local()))
    return torch.cat(parts)


def whole_weights(model):
    return {name.replace("_orig_mod.", ""): whole(it) for name, it in model.named_parameters()}


@torch.no_grad()
def update_average(average, model):
    for mean, weight in zip(average.parameters(), model.parameters(), strict=True):
        mean.lerp_(weight, 0.25)


def train(steps=None, faults=(), waits_for=None, **fields):
    """A fault is a kind, a host and a process. That suffers it after step 4, once the kind's flag is up."""
    recipe = Recipe(**fields)
    if recipe.device == "fake":
        import fake_collectives  # noqa: F401
    if recipe.device == "cuda":
        torch.cuda.set_device(0)
    torch.distributed.init_process_group(recipe.backend)
    process = torch.distributed.get_rank()
    # Only the first worker's first process has the weights with which the job begins.
    model = plain_model(
        recipe, seed=int(host_name() != "host-0") + (process * (not recipe.is_sharded)), device=recipe.device
    )
    model = shard(model, recipe) if recipe.is_sharded else model
    wrapped = nn.parallel.DistributedDataParallel(model) if recipe.has_ddp else model
    optimizer = optimizer_of(model, recipe)
    average = None
    if recipe.has_average:
        average = plain_model(recipe, device=recipe.device).requires_grad_(False)
        average = shard(average, recipe) if recipe.is_sharded else average
    scaler = torch.amp.GradScaler(recipe.device) if recipe.has_scaler else None

    def on_apply(update):
        if average:
            update_average(average, model)
        if update.step == recipe.draws_in:
            shard = model.embed.weight.to_local().detach()
            shard.add_(torch.randn_like(shard))
            return
        record = {"weights": whole_weights(model), "samples": np.repeat(np.arange(MOST_SAMPLES), update["seen"])}
        if average:
            record["average"] = whole_weights(average)
        level = model.level.item()
        if process == torch.distributed.get_world_size() - 1:
            path = Path(os.environ["HARNESS_DIR"]) / f"step-{update.step}-{os.getpid()}"
            torch.save(record | {"norm": job.grad_norm, "level": level}, path.with_suffix(".draft"))
            path.with_suffix(".draft").rename(path.with_suffix(".pt"))
            log("applied", step=update.step, replayed=update.replayed)

    if waits_for:
        await_flag(waits_for)
    job = instep.torch.join(
        wrapped,
        optimizer,
        scheduler=torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99),
        scaler=scaler,
        batch=None if recipe.global_batch else recipe.batch,
        global_batch=recipe.global_batch,
        micro_batch=recipe.micro_batch,
        samples=recipe.samples,
        clip_grad_norm=recipe.clip,
        wire_dtype=torch.bfloat16 if recipe.is_mixed else None,
        extra_state={"average": average} if average else None,
        on_apply=on_apply,
        on_commit=lambda receipt: process or log("receipt", step=receipt.step, members=len(receipt.members)),
    )
    own_faults = [kind for kind, *victim in faults if victim == [host_name(), process]]
    with job:
        for step in job.steps(until=steps):
            if recipe.holds_gradients_back and step.number == 2 and first_to(f"gave-up-{process}"):
                model.set_requires_gradient_sync(False)
                summed_loss(model, [1, 2, 3]).backward()
                step.abort()
                continue
            if recipe.fails_in and step.number == 2 and first_to(f"failed-{process}"):
                try:
                    fail_in_pass(model, recipe.fails_in)
                except MemoryError:
                    if not recipe.leaves_failed_step:
                        step.abort()
                    continue
            move_buffer(model, step.samples)
            suffer(step, [kind for kind in own_faults if kind == "early-abort"])
            compute(wrapped, recipe, step, scaler)
            suffer(step, [kind for kind in own_faults if kind != "early-abort"])
            if step.refusal is None:
                step.submit("seen", np.bincount(step.samples, minlength=MOST_SAMPLES).astype(np.int32), "sum")
            step.advance()
            if recipe.device == "fake":
                note_device(step, model)
            if recipe.evaluates:
                with torch.no_grad():
                    log("evaluated", step=job.applied, loss=summed_loss(model, [1, 2, 3]).item())
                    summed_loss(average or model, [4])


def note_device(step, model):
    import fake_accelerator

    gradients = sum(it.nbytes for it in model.parameters())
    log(
        "counted", step=step.number, counts=fake_accelerator.counts, gradients=gradients, faults=fake_accelerator.faults
    )
    fake_accelerator.counts.clear()


def suffer(step, kinds):
    for kind in kinds:
        if flagged(kind) and step.number > 4 and first_to(f"{kind}-done"):
            log("fault", kind=kind, step=step.number)
            if kind.endswith("abort"):
                step.abort()
            else:
                os.kill(os.getpid(), signal.SIGKILL if kind == "kill" else signal.SIGSTOP)


def records_of(cluster, step):
    return [torch.load(path, weights_only=False) for path in cluster.dir.glob(f"step-{step}-*.pt")]


def check_every_step(cluster, **fields):
    """Compares the weights after each step, in each worker that took or replayed it, with those of a plain process."""
    recipe = Recipe(**fields)
    model = plain_model(recipe).double()
    optimizer = optimizer_of(model, recipe)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
    average = plain_model(recipe).double()
    last, seen, moved = max(event.step for event in cluster.events("applied")), [], 0
    # The portable clip rounds to float32.
    tolerance = 0.05 if recipe.is_mixed else 1e-5 if recipe.optimizer == "portable" else 1e-8
    for step in range(1, last + 1):
        records, before = records_of(cluster, step), whole_weights(model)
        samples = records[0]["samples"].tolist()
        seen += samples
        optimizer.zero_grad()
        is_skipped = step == recipe.overflows_in
        if (tokens := tokens_in(samples)) and not is_skipped:
            (summed_loss(model, samples) / tokens).backward()
        if recipe.reduces_unused:
            for weight in (each for each in model.parameters() if each.grad is None):
                weight.grad = torch.zeros_like(weight)
        norm = float(nn.utils.clip_grad_norm_(model.parameters(), recipe.clip))
        optimizer.step()
        scheduler.step()
        move_buffer(model, samples)
        update_average(average, model)
        wanted = whole_weights(model)
        # A step that is skipped leaves the rounding of the earlier ones.
        moved = _distance(before.values(), wanted.values()) or moved
        for record in records:
            assert record["samples"].tolist() == samples
            assert all(torch.equal(it, records[0]["weights"][name]) for name, it in record["weights"].items())
            error = _distance(record["weights"].values(), wanted.values())
            assert error <= tolerance * moved, f"step {step} is wrong"
            assert is_skipped or abs(record["norm"] - norm) <= tolerance * norm, f"step {step} has a wrong norm"
            assert (
                not recipe.has_average or _distance(record["average"].values(), whole_weights(average).values()) < 1e-9
            )
            assert abs(record["level"] - model.level) < 1e-5, f"step {step} has a wrong buffer"
        if recipe.is_mixed:
            # Rounding would add up, so each step begins with the job's weights.
            model.load_state_dict(records[0]["weights"], strict=False)
        for event in cluster.events("evaluated", step=step):
            assert abs(event.loss - summed_loss(model, [1, 2, 3]).item()) <= tolerance * event.loss
    assert len(set(seen)) == len(seen), "a sample was trained twice"
    return seen


def _distance(ones, others):
    return sum(float((one - other).square().sum()) for one, other in zip(ones, others, strict=True)) ** 0.5
