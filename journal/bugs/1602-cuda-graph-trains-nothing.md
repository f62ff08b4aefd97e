# A loop that replays a CUDA graph trained nothing

Status: fixed.

- **Found by** an independent review, by reading.
- **How it showed.** It has been shown only with a stand-in for the graph, on a CPU.
- **Cause.** A replay fires no hook, and writes into gradients that the step has already dropped. So every parameter seemed to be unused.
- **Fix.** The adapter keeps the memory of three small gradients. If a step changes that and leaves no gradient, it gets an error before it is agreed.
- **Cost.** Three small copies in each step. Such a program must graph its modules with `make_graphed_callables` instead.
- **Test.** The last test of `tests/test_torch_devices.py`.
