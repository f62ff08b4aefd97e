"""The program and the commands of the manual's page on groups, as they are written."""

import re
from pathlib import Path

import pytest

from harness import INSTEP
from harness.cluster import ROOT
from test_manual import samples

pytestmark = pytest.mark.timeout(600)


def run(cluster, script):
    env = {"PATH": f"{Path(INSTEP).parent}:{cluster.env['PATH']}", "CUDA_VISIBLE_DEVICES": ""}
    script = script.replace("instep run", "instep run --patience 300")
    process = cluster.spawn("manual", ["bash", "-ec", script], env, cwd=cluster.dir)
    assert process.wait(550) == 0
    return process.output()


def test_the_manuals_program_finishes(cluster):
    (cluster.dir / "train.py").write_text(samples("groups.md", "python")[0])
    assert "finished after step 100" in run(cluster, samples("groups.md", "sh")[0])


def test_the_llama_learns_from_token_files_and_its_export_loads_into_the_plain_model(cluster):
    import torch
    from safetensors.torch import load_file
    from transformers import LlamaConfig, LlamaForCausalLM

    (cluster.dir / "examples").symlink_to(ROOT / "examples")
    output = run(cluster, samples("groups.md", "sh")[1])
    last = float(re.search(r"step 40: loss (\S+)", output)[1])
    sizes = {"hidden_size": 96, "intermediate_size": 256, "num_hidden_layers": 2, "num_attention_heads": 4}
    model = LlamaForCausalLM(LlamaConfig(vocab_size=256, **sizes))
    model.load_state_dict(load_file(cluster.dir / "model.safetensors"))
    text = torch.tensor([list(b"The statement is executed, and the value of the expression is ")])
    # An untrained model's loss is 5.5.
    assert last < 4.5 and model(text, labels=text).loss < 4.5
