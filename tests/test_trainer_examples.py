"""The examples that fine-tune a pretrained model, on a tiny one, and the exports of their jobs."""

import sys

import pytest
import tokenizers
import torch
import transformers
from safetensors.torch import load_file

from harness.cluster import ROOT


def save_a_tiny_model(folder):
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE({letter: n for n, letter in enumerate(alphabet)}, []))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel()
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="~").save_pretrained(folder)
    config = transformers.GPT2Config(vocab_size=256, n_positions=64, n_embd=16, n_layer=1, n_head=2)
    transformers.GPT2LMHeadModel(config).save_pretrained(folder)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("example", ["huggingface", "lightning"])
def test_the_example_saves_the_model_that_the_job_exports(cluster, example):
    save_a_tiny_model(tiny := cluster.dir / "tiny")
    script = ROOT / "examples" / example / "train.py"
    host = cluster.host([sys.executable, str(script), str(tiny)], 2, cwd=cluster.dir, dir=cluster.dir / "job")
    cluster.finish(host, timeout=800)
    done = cluster.command("export", "--dir", cluster.dir / "job", "--weights", "--out", cluster.dir / "weights")
    assert "step 30" in done.stdout + done.stderr
    exported = load_file(cluster.dir / "weights")
    before, after = (
        transformers.AutoModelForCausalLM.from_pretrained(it).state_dict() for it in (tiny, cluster.dir / "fine-tuned")
    )
    torch.testing.assert_close(exported, after, rtol=0, atol=0)
    assert not any(torch.equal(before[name], after[name]) for name in after)
    (cluster.dir / "weights").replace(tiny / "model.safetensors")
    loaded, problems = transformers.AutoModelForCausalLM.from_pretrained(tiny, output_loading_info=True)
    assert not any(problems.values())
    torch.testing.assert_close(loaded.state_dict(), after, rtol=0, atol=0)
