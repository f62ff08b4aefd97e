# A job of 0.2.0 resumes with a stale dict in its model

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A model with a compiled block shares a dict with `extra_state=`. Resumed by this version, it ends with other weights, and nothing warns.
- **Cause.** By reading, 0.2.0 loaded and saved a copy of such a module, so its snapshots have the dict's first values. Since [1316](1316-extra-state-of-compiled-blocks.md), a load gives them to the module itself.
- **It is open.** No fix was tried. The hashes of 0.2.0's steps need the stale values, so a fix must keep these in the state and out of the module.
- **Test.** Scenario 4126 in tests/attacks.
