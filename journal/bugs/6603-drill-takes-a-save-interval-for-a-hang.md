# The drill takes a save interval for a hang

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** A sound job with `save_every_s = 30` fails.
- **Cause.** The checker's and the drill's patience ignore the interval.
- **Fix.** None has been tried. Judge progress by agreed steps, and commits by the interval.
- **Test.** Scenario 6603, which is expected to fail.
- **Cost.** None yet.
