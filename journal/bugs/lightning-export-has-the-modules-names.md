# A Lightning job's export gave `from_pretrained` random weights

Status: fixed.

**How it showed.** An independent review exported the example's job. Every name began with `model.`, the attribute of the `LightningModule`, so `from_pretrained` warned and initialized all weights anew.

**Fix.** The strategy notes in the job's state which submodules have `from_pretrained`. If one of them has all tensors, `--weights` writes that one. Otherwise it is refused, and names the values of `--module` to choose from.

| other options, rejected by reasoning | why not |
| --- | --- |
| Strip a prefix that all names share | `self.net = nn.Sequential(...)` would no longer load into its module, and a teacher beside a student has no such prefix. |
| Write each tensor under both names | Twice the size, and `load_state_dict` refuses the file. |
| Only the flag | The default would still give random weights. |

The note is an entry of those that steps carry, so a job that 9261a096 began gets it with its next step, and its log replays unchanged. One that has ended needs `--module model`.

**Test.** `tests/test_trainer_examples.py` loads both trainers' exports with `from_pretrained`, and allows no missing or unexpected key.
