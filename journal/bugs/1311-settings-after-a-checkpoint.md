# New settings were ignored after a checkpoint, or in a tensor

Status: fixed.

- **Found by** an independent review of the PyTorch adapter.
- **How it showed.** A rate that the program wrote into the groups of a loaded optimizer was replaced by the job's in silence (1311). `--adopt-settings` ignored
  a rate in a tensor (1314). A job that began with a checkpoint could adopt nothing, with the loading or without it (1312).
- **Cause.** Neither tensors nor the entries of a loaded optimizer's groups were recorded. An adoption needed a new optimizer, and a load refused one for its
  missing moments.
- **Fix.** Both are recorded, with a mark of the checkpoint at which the first worker stood. A worker at the same checkpoint must have the same entries, and any
  other must have those that no step has changed. A loaded schedule is run forward from its own count. A program may drop the loading of the job's checkpoint.
- **Cost.** A changed rate in a tensor now needs `--adopt-settings`. A job that 0.2.0 began has no such record until its first adoption. If its steps run the
  program's own code, which may set the rate, a changed entry is adopted with the flag but not noticed without it.
- **Test.** Scenarios 1311, 1312 and 1314, and the last four tests in `tests/test_torch_changed_settings.py`.
