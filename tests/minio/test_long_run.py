"""A long run, by the manual: a pretrained model is continued on a fleet with etcd and MinIO."""

import argparse
import io
import json
import pydoc_data.topics
import re
import shutil
import sys
import typing
from pathlib import Path

import continued
import numpy as np
import pytest
import torch
from test_minio import s3  # noqa: F401
from transformers import AutoModelForCausalLM, AutoTokenizer

from harness import INSTEP, wait_until
from test_loss_log import logged
from test_manual import samples
from test_monitoring import TOKEN

MODEL = "distilbert/distilgpt2"
COMMON_TOKENS = 4096
"""Only these and the first layer are kept, which makes the state 44 MB."""
pytestmark = pytest.mark.timeout(900)


def prepare(cluster, bucket):
    """Saves the model, and puts token files in the bucket and beside it. Returns rows that no file has."""
    model = AutoModelForCausalLM.from_pretrained(MODEL, n_layer=1, attn_pdrop=0.0, embd_pdrop=0.0, resid_pdrop=0.0)
    model.resize_token_embeddings(COMMON_TOKENS)
    model.save_pretrained(cluster.dir / "model")
    tokenizer, seen = AutoTokenizer.from_pretrained(MODEL), set()
    code = "".join(Path(module.__file__).read_text() for module in (argparse, typing, pydoc_data.topics))
    for name, text in {"prose": "".join(pydoc_data.topics.topics.values()), "code": code[:200_000]}.items():
        tokens = [token for token in tokenizer(text, verbose=False).input_ids if token < COMMON_TOKENS]
        rows = zip(*[iter(tokens)] * continued.LENGTH, strict=False)
        # A row is known by its tokens, so none may be in the files twice.
        rows = np.array([row for row in dict.fromkeys(rows) if row not in seen], np.uint16)
        seen |= set(map(tuple, rows.tolist()))
        held_out, rows = rows[:: len(rows) // 16], np.delete(rows, np.s_[:: len(rows) // 16], axis=0)
        (cluster.dir / "tokens" / name).mkdir(parents=True)
        for index, shard in enumerate(np.array_split(rows, 3)):
            key = f"tokens/{name}/{index}.npy"
            np.save(cluster.dir / key, shard.ravel())
            bucket.upload_fileobj(io.BytesIO((cluster.dir / key).read_bytes()), "bucket", key)
    return held_out


def test_a_pretrained_model_is_rehearsed_steered_and_trained_as_in_plain_pytorch(cluster, s3):  # noqa: F811
    held_out = prepare(cluster, s3)
    program = [sys.executable, continued.__file__, str(cluster.dir / "model")]
    cluster.env["INSTEP_TOKEN"] = TOKEN
    etcd = cluster.etcd()
    for _ in range(3):
        cluster.coordinator(etcd=etcd, store="s3://bucket/run-1", http=cluster.free_address(), patience=60)

    def start(version, *flags):
        return cluster.host([*program, *map(str, flags)], program_version=version)

    def train_on(steps, members=2):
        cluster.wait_committed(cluster.wait_members(members, timeout=300)["agreed"] + steps, timeout=300)

    # The rehearsal runs beside the real job, and with its token and keys in the environment.
    (cluster.dir / "bad-day.toml").write_text(*samples("drill.md", "toml"))
    small = ["--duration", "3", "--set", "fleet.hosts=3", "--set", "fault=[{do='kill',target='host',at_s=1}]"]
    command = [INSTEP, "drill", "bad-day.toml", *small, "--coordinator-flags", "--patience 60", "--", *program]
    rehearsal = cluster.spawn("drill", command, cwd=cluster.dir)
    first = [start("v1") for _ in range(2)]
    train_on(5)

    kept = int(cluster.operate("keep"))
    shutil.copytree(cluster.dir / "model", cluster.dir / "kept")
    result = cluster.attempt("export", "--step", kept, "--weights", "--out", cluster.dir / "kept/model.safetensors")
    assert result.returncode == 0, result.stderr

    cluster.operate("require", "--program-version", "v2")
    fixed = [start("v2", "--unit", "nats") for _ in range(2)]
    cluster.finish(*first, timeout=300)
    assert {host["program_version"] for host in cluster.wait_members(2)["hosts"] if host["workers"]} == {"v2"}
    assert rehearsal.wait(300) == 0 and "of the calm pace" in rehearsal.output(), rehearsal.output()

    cluster.operate("stop")
    cluster.finish(*fixed)
    stopped = cluster.status()
    more_code_from = stopped["samples"] + 4 * 8
    cluster.operate("resume")
    doubled = [start("v2", "--unit", "nats", "--batch", 8, "--more-code-from", more_code_from) for _ in range(2)]
    train_on(6)
    doubled[0].kill()
    train_on(6, members=1)
    cluster.operate("stop")
    cluster.finish(doubled[1])
    last = cluster.status()["committed"]
    assert all(coordinator.running for coordinator in cluster.coordinators)

    # The same training in one plain process.
    torch.set_num_threads(2)
    (model, optimizer), data = (
        continued.build(cluster.dir / "model"),
        continued.mixture(cluster.dir / "tokens", more_code_from),
    )
    with torch.no_grad():
        untrained = float(continued.loss_of(model, held_out))
    batches, losses, position = {}, {}, 0
    for step in range(1, last + 1):
        size = 4 if step <= stopped["committed"] else 8
        batches[step], position = [data[at] for at in range(position, position + size)], position + size
        loss = continued.loss_of(model, batches[step])
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        losses[step] = loss.item()
        if step == kept:
            with torch.no_grad():
                exported = float(continued.loss_of(continued.build(cluster.dir / "kept")[0], held_out))
                assert exported == pytest.approx(float(continued.loss_of(model, held_out)), abs=1e-4)
                assert abs(exported - untrained) > 0.01

    for coordinator in cluster.coordinators:
        wait_until(lambda of=coordinator: len(logged(of)) >= last, "the whole log")
        found = {row["step"]: row["values"]["loss"] for row in logged(coordinator)}
        assert found == pytest.approx(losses, abs=1e-4)

    expected = [(step, tuple(row)) for step, rows in batches.items() for row in rows]
    assert len({row for _, row in expected}) == len(expected) == cluster.status()["samples"]
    assert sum(data.source(at)[0] for at in range(position - 8, position)) == 4, "the last step has the new mixture"
    receipts = [
        json.loads(line) for host in cluster.hosts for line in re.findall("^saved (.*)", host.output(), re.MULTILINE)
    ]
    trained = [(receipt["step"], tuple(row)) for receipt in receipts for row in receipt["rows"]]
    assert len(set(trained)) == len(trained) and set(trained) <= set(expected)
    # Only the host that was killed may have missed some receipts.
    assert {step for step, _ in set(expected) - set(trained)} <= set(range(stopped["committed"] + 1, last))
    assert {receipt["unit"] for receipt in receipts if receipt["step"] >= stopped["committed"]} == {"nats"}
