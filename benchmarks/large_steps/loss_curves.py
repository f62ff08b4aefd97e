"""Trains a small transformer on Python's help, with each way of sending its gradients, and prints the held-out loss.

PYTHONPATH=benchmarks .venv/bin/python -m large_steps.loss_curves --hosts 4 --workers 2
"""

import argparse
import sys
import tempfile
from pathlib import Path
from pydoc_data.topics import topics
from typing import Any

import torch
from torch import nn

import instep.torch
from large_steps import fleet

WAYS: dict[str, dict[str, Any]] = {
    "float32": {},
    "bfloat16": {"wire_dtype": torch.bfloat16},
    "rounded": {"wire_dtype": torch.bfloat16, "round_partial_sums": True},
}
WIDTH, LENGTH, HELD_OUT = 64, 64, 256


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.bytes, self.places = nn.Embedding(256, WIDTH), nn.Embedding(LENGTH, WIDTH)
        layer = nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, dropout=0, batch_first=True, norm_first=True)
        self.layers, self.head = nn.TransformerEncoder(layer, 2, enable_nested_tensor=False), nn.Linear(WIDTH, 256)

    def forward(self, rows: torch.Tensor) -> torch.Tensor:
        mask = nn.Transformer.generate_square_subsequent_mask(LENGTH)
        hidden = self.layers(self.bytes(rows[:, :-1]) + self.places.weight, mask, is_causal=True)
        return nn.functional.cross_entropy(self.head(hidden).flatten(0, 1), rows[:, 1:].flatten())


def train(args: argparse.Namespace) -> None:
    torch.manual_seed(args.seeds)
    rows = torch.tensor(list(" ".join(" ".join(topics.values()).split()).encode())).unfold(0, LENGTH + 1, LENGTH)
    rows = rows[torch.randperm(len(rows))]
    held_out, rows, model = rows[:HELD_OUT], rows[HELD_OUT:], Model()
    optimizer, losses = torch.optim.AdamW(model.parameters(), 2e-3), []
    with instep.torch.join(model, optimizer, batch=3, **WAYS[args.worker]) as job:
        for step in job.steps(args.steps):
            model(rows[torch.tensor(step.samples) % len(rows)]).backward()
            if step.advance() and step.number % (args.steps // 4) == 0:
                with torch.no_grad():
                    losses.append(f"{model(held_out):.4f}")
    args.out.write_text(" ".join(losses))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--workers", type=int, default=2, help="on each host")
    parser.add_argument("--steps", type=int, default=800)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--worker", help=argparse.SUPPRESS)
    parser.add_argument("--out", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.worker:
        return train(args)
    print("seed, way, and the loss after each quarter of the steps")
    for seed, way in ((seed, way) for seed in range(args.seeds) for way in WAYS):
        with tempfile.TemporaryDirectory() as folder:
            out = Path(folder, "losses")
            program = [
                sys.executable,
                "-m",
                __spec__.name,
                *sys.argv[1:],
                "--worker",
                way,
                "--seeds",
                seed,
                "--out",
                out,
            ]
            with fleet.job(Path(folder), args.hosts, args.workers, program) as hosts:
                if any(host.wait() for host in hosts):
                    sys.exit("a host has failed")
            print(f"{seed} {way:8} {out.read_text()}", flush=True)


if __name__ == "__main__":
    main()
