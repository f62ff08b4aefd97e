# A pass whose gradients FSDP held back was taken for a GAN's

Status: fixed.

- **Found by** an independent test of sharded states.
- **How it showed.** A sound loop with two optimizers exited with 3 once a loss had given each process two micro-batches.
- **Cause.** The check of the passes learned of a gradient from the parameter's hook, which FSDP calls only when it reduces.
- **Fix.** A pass that is held back is noted for each sharded parameter that holds a gradient.
- **Test.** Scenario 6309 in tests/attacks.
- **Cost.** None.
