# An exported `model.safetensors` gave `from_pretrained` random weights

Status: fixed.

**How it showed.** An independent review exported a GPT-2 job as the README did. `from_pretrained` found none of its names in the file, and initialized every weight anew. Version 4 of transformers refused the file.

**Cause.** The file was the whole state, with names such as `model/transformer.wte.weight`, and its metadata had no `format`.

**Fix.** `--weights` writes the state's entry `"model"` under the model's own names, without the `_orig_mod` that `torch.compile` adds, and with `format` in the metadata.
If the state has PyTorch tensors, the name `model.safetensors` needs `--weights` or `--all`. The names come from the snapshot's tree, so a job that 759261fb saved needs no migration.

Tied weights are written under each of their names. `save_pretrained` writes one, but `load_state_dict` would then miss a key, and `from_pretrained` ties equal tensors again.

**Test.** `tests/test_export_weights.py`. It has run with version 5 of transformers, and checks the metadata that version 4 asks for.

**Review.** An independent review [tried variations](../runs/tested-wrong-models.md) on real processes.
