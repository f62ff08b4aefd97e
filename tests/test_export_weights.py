"""`instep export --weights` writes a file that `from_pretrained` and `load_state_dict` take as it is."""

import numpy as np
from safetensors import safe_open

import instep
from test_released_jobs import unpack


def gpt2():
    """Its output layer is tied to its embedding."""
    from transformers import GPT2Config, GPT2LMHeadModel

    return GPT2LMHeadModel(GPT2Config(vocab_size=32, n_positions=8, n_embd=8, n_layer=2, n_head=2))


def train_gpt2(folder):
    import torch

    from instep.torch import join

    model = gpt2()
    average = torch.optim.swa_utils.AveragedModel(model)
    options = {"extra_state": {"average": average}, "on_apply": lambda _: average.update_parameters(model)}
    with join(model, torch.optim.AdamW(model.parameters(), 0.1), batch=4, **options) as job:
        for step in job.steps(3):
            tokens = torch.tensor([step.samples])
            model(tokens, labels=tokens).loss.backward()
            step.commit()
    model.config.save_pretrained(folder)
    torch.save(model.state_dict(), f"{folder}/expected.pt")


def export(cluster, name, *flags):
    return cluster.command("export", "--dir", cluster.hosts[0].dir, "--out", cluster.dir / name, *flags)


def names_and_metadata(path):
    with safe_open(path, "np") as file:
        return set(file.keys()), file.metadata()


def test_a_pytorch_jobs_weights_load_as_they_are_and_its_whole_state_must_be_asked_for(cluster):
    import torch
    from safetensors.torch import load_file

    cluster.finish(cluster.host(train_gpt2, args={"folder": str(cluster.dir)}))
    file = cluster.dir / "model.safetensors"
    refused = export(cluster, file.name)
    assert refused.returncode != 0 and "--weights" in refused.stderr and "--all" in refused.stderr
    assert not file.exists()

    assert export(cluster, file.name, "--weights").returncode == 0
    expected = torch.load(cluster.dir / "expected.pt")
    fresh = gpt2()
    fresh.load_state_dict(load_file(file))
    loaded, problems = type(fresh).from_pretrained(cluster.dir, output_loading_info=True, local_files_only=True)
    assert not any(problems.values())
    for model in fresh, loaded:
        torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)
        assert model.lm_head.weight is model.transformer.wte.weight
    # Version 4 of transformers refuses a file whose metadata lacks the format.
    assert names_and_metadata(file)[1].items() >= {"format": "pt", "step": "3"}.items()

    assert export(cluster, file.name, "--all").returncode == export(cluster, "state.safetensors").returncode == 0
    names, metadata = names_and_metadata(file)
    assert (names, metadata) == names_and_metadata(cluster.dir / "state.safetensors")
    assert {name.partition("/")[0] for name in names} >= {"model", "optimizer", "extra"} and "meta" in metadata
    assert export(cluster, file.name, "--all", "--weights").returncode == 2


def train_numpy(key):
    with instep.join({key: {"w": np.ones(2)}, "moments": [np.zeros(2)]}, id, batch=1) as job:
        for step in job.steps(1):
            step.commit()


def test_the_entry_model_of_a_numpy_job_is_its_weights(cluster):
    cluster.finish(cluster.host(train_numpy, args={"key": "model"}))
    for flags, names in ([], {"model/w", "moments/0"}), (["--weights"], {"w"}):
        assert export(cluster, "model.safetensors", *flags).returncode == 0
        assert names_and_metadata(cluster.dir / "model.safetensors")[0] == names


def test_no_weights_are_guessed_in_another_state(cluster):
    cluster.finish(cluster.host(train_numpy, args={"key": "parameters"}))
    refused = export(cluster, "model.safetensors", "--weights")
    assert refused.returncode != 0 and "doesn't say which of its arrays" in refused.stderr and "--all" in refused.stderr
    assert not (cluster.dir / "model.safetensors").exists()


def test_the_weights_of_a_job_that_the_released_version_saved(cluster):
    import torch
    from safetensors.torch import load_file

    unpack(cluster, "torch")
    for flag in "weights", "all":
        assert (
            cluster.command(
                "export", "--dir", cluster.dir / "host-0", "--out", cluster.dir / flag, f"--{flag}"
            ).returncode
            == 0
        )
    model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.ReLU(), torch.nn.Linear(4, 4), torch.nn.Linear(4, 1))
    model[2].weight = model[0].weight
    model.load_state_dict(load_file(cluster.dir / "weights"))
    whole = load_file(cluster.dir / "all")
    assert all(torch.equal(tensor, whole[f"model/{name}"]) for name, tensor in model.state_dict().items())
