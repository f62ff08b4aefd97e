# A job of 0.2.0 resumes with a stale dict in its model

Status: refused.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A model with a compiled block shares a dict with `extra_state=`. Resumed by this version, it ends with other weights, and nothing warns.
- **Cause.** By reading, 0.2.0 loaded and saved a copy of such a module, so its snapshots have the dict's first values. Since [1316](1316-extra-state-of-compiled-blocks.md), a load gives them to the module itself.
- **Fix.** A load that takes an object of `extra_state=` from a module [is refused](../extra-state-has-one-rule.md). The job goes on once the module has a copy of its own to save.
- **Test.** Scenario 4126 in tests/attacks, and tests/test_torch_extra_state.py.
