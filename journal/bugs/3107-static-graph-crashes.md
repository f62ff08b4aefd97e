# `static_graph` crashes the first backward pass

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `ddp_static_graph=True`, the Trainer failed in an internal assertion of PyTorch, as did a loop with Accelerate. The stock Trainer works under DDP.
- **Cause.** `plain_model` in python/instep/torch/_program/plain.py turns the wrapper's synchronisation off, which a static graph needs in its first pass.
- **Fix.** The wrapper is told that its first pass has been synchronised. It has a group of one, so there is nothing to reduce.
- **Cost.** None.
- **Test.** Scenario 3107 in tests/attacks, and `test_a_wrapper_with_a_static_graph_trains_like_its_model` in tests/test_torch_parts.py.
