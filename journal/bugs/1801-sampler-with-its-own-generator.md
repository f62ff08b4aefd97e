# A sampler with its own generator changed its order at a restart

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** 13 of 48 items came twice in an epoch, and 13 never.
- **Cause.** A new process took the sampler's second draw for the present epoch.
- **Fix.** A process that has missed epochs repeats its last draw. If that differs, it draws once for each missed epoch. An earlier order that is no longer cached and can't be repeated is refused.
- **Test.** Scenario 1801 in tests/attacks.
- **Cost.** A restart draws one more order, or one for each past epoch. A sampler whose state changes only in a later epoch is not detected.
