"""Continues a pretrained language model on a mix of token files in a bucket."""

import argparse
import json
import time

import numpy as np
import torch
from transformers import AutoModelForCausalLM

import instep.data
import instep.torch

LENGTH = 16


def build(folder):
    model = AutoModelForCausalLM.from_pretrained(folder).train()
    # Each step's gradients go to MinIO, which frees what is deleted only minutes later, so most weights are frozen.
    for name, weight in model.named_parameters():
        weight.requires_grad_(weight.ndim == 1 or "attn.c_proj" in name)
    return model, torch.optim.AdamW([weight for weight in model.parameters() if weight.requires_grad], 1e-4)


def mixture(tokens, more_code_from):
    sets = [instep.data.from_tokens(f"{tokens}/{name}/*.npy", LENGTH) for name in ("prose", "code")]
    return instep.data.mix(sets, {0: [3, 1]} | ({more_code_from: [1, 1]} if more_code_from else {}))


def loss_of(model, rows):
    tokens = torch.from_numpy(np.stack(rows).astype(np.int64))
    return model(tokens, labels=tokens).loss


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("model")
    parser.add_argument("--batch", type=int, default=4)
    parser.add_argument("--more-code-from", type=int)
    parser.add_argument("--unit", default="bits", help="the first version has the wrong one")
    args = parser.parse_args()
    (model, optimizer), data, rows = build(args.model), mixture("s3://bucket/tokens", args.more_code_from), {}

    def on_commit(receipt):
        trained = [row.tolist() for row in rows.pop(receipt.step)]
        print("saved", json.dumps({"step": receipt.step, "unit": args.unit, "rows": trained}), flush=True)

    with instep.torch.join(model, optimizer, global_batch=args.batch, clip_grad_norm=1.0, on_commit=on_commit) as job:
        for step in job.steps():
            # This keeps the steps few while hosts are starting, since the test takes them all again.
            time.sleep(0.25)
            rows[step.number] = [data[position] for position in step.samples]
            loss = loss_of(model, rows[step.number])
            loss.backward()
            step.submit("loss", loss.detach(), "sample_mean")
            step.advance()


if __name__ == "__main__":
    main()
