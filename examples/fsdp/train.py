"""Pretrains a Llama under FSDP2, from files of tokens. Each worker is a group of processes that share one model.

python examples/fsdp/tokens.py /tmp/tokens
instep run --workers 2 --processes 2 --dir /tmp/llama -- python examples/fsdp/train.py /tmp/tokens
"""

import argparse
import os
from pathlib import Path

import torch
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.utils.data import DataLoader
from transformers import LlamaConfig, LlamaForCausalLM

import instep.data
import instep.torch

SHAPES = {
    "tiny": {"vocab_size": 256, "hidden_size": 96, "intermediate_size": 256, "num_hidden_layers": 2, "heads": (4, 4)},
    "1.3b": {
        "vocab_size": 32000,
        "hidden_size": 2048,
        "intermediate_size": 5504,
        "num_hidden_layers": 24,
        "heads": (16, 16),
    },
    "8b": {
        "vocab_size": 128256,
        "hidden_size": 4096,
        "intermediate_size": 14336,
        "num_hidden_layers": 32,
        "heads": (32, 8),
    },
}

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("tokens", type=Path, help="a folder of .npy files")
parser.add_argument("--model", choices=SHAPES, default="tiny")
parser.add_argument("--context", type=int, default=64)
parser.add_argument("--global-batch", type=int, default=24)
parser.add_argument("--micro-batch", type=int, default=2, help="rows in one pass of one process")
parser.add_argument("--steps", type=int, default=300)
parser.add_argument("--rate", type=float, default=2e-3)
parser.add_argument("--compile", action="store_true")
args = parser.parse_args()

device = torch.device("cuda", int(os.environ["LOCAL_RANK"])) if torch.cuda.is_available() else torch.device("cpu")
if device.type == "cuda":
    torch.cuda.set_device(device)
torch.distributed.init_process_group("nccl" if device.type == "cuda" else "gloo")


def sharded_llama() -> LlamaForCausalLM:
    """No process ever has the whole model. Each draws the first values of one tensor at a time, and keeps its rows."""
    shape = dict(SHAPES[args.model])
    shape["num_attention_heads"], shape["num_key_value_heads"] = shape.pop("heads")
    config = LlamaConfig(**shape, max_position_embeddings=args.context, use_cache=False)
    with torch.device("meta"):
        model = LlamaForCausalLM(config)
    model.gradient_checkpointing_enable({"use_reentrant": False})
    mesh = torch.distributed.init_device_mesh(device.type, (torch.distributed.get_world_size(),))
    precision = MixedPrecisionPolicy(torch.bfloat16, torch.float32) if device.type == "cuda" else MixedPrecisionPolicy()
    for layer in model.model.layers:
        if args.compile:
            layer.compile()
        fully_shard(layer, mesh=mesh, mp_policy=precision)
    fully_shard(model, mesh=mesh, mp_policy=precision)
    model.to_empty(device=device)
    model.model.rotary_emb = type(model.model.rotary_emb)(config).to(device)
    torch.manual_seed(0)
    for weight in model.parameters():
        values = torch.empty(weight.shape, device=device)
        values = values.normal_(std=config.initializer_range) if weight.dim() > 1 else values.fill_(1)
        own = torch.distributed.tensor.distribute_tensor(values, mesh, weight.placements, src_data_rank=None)
        weight.detach().copy_(own)
    return model


model = sharded_llama()
optimizer = torch.optim.AdamW(model.parameters(), args.rate, betas=(0.9, 0.95), weight_decay=0.1, fused=True)
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda done: min((done + 1) / 40, 1 - done / (args.steps + 1)))
sizes = {"global_batch": args.global_batch, "micro_batch": args.micro_batch}
data = instep.data.from_tokens(sorted(args.tokens.glob("*.npy")), args.context, **sizes)
losses = {}


def note_loss(update):
    """A receipt may come several steps after its update, so the loss is kept by step."""
    if not update.replayed:
        losses[update.step] = float(update["loss"])


def report(receipt):
    loss = losses.pop(receipt.step)
    if receipt.rank == job.process == 0 and receipt.step % 20 == 0:
        print(f"step {receipt.step}: loss {loss:.3f} on {len(receipt.members)} workers", flush=True)


with instep.torch.join(
    model,
    optimizer,
    scheduler=scheduler,
    additive=True,
    clip_grad_norm=1.0,
    on_apply=note_loss,
    on_commit=report,
    **sizes,
) as job:
    sampler = data.sampler(job)
    for step, batch in sampler.steps(DataLoader(data, batch_sampler=sampler), until=args.steps):
        total = torch.zeros((), device=device)
        for rows in [] if batch is None else batch.to(device, torch.int64).split(args.micro_batch):
            loss = model(rows, labels=rows).loss * len(rows) / len(batch)
            loss.backward()
            total += loss.detach()
        step.submit("loss", total, "sample_mean")
        step.advance()
torch.distributed.destroy_process_group()
