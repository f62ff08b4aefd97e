# The hint for a router's counter led nowhere

Status: fixed.

- **Found by** an independent review that trained a mixture of experts.
- **How it showed.** A hook of the optimizer cleared a non-persistent buffer of counts, which was rightly refused. With its name in `local=`, the same error came again. With the buffer in `extra_state=`, another came.
- **Cause.** `Reader` in python/instep/_checks/nodes.py left out the local names among attributes, but a module keeps its buffers as items of a dict. And the forward pass may change no part of `extra_state`.
- **Fix.** The keys of that dict count as names of attributes. Both errors name a persistent buffer of floats, whose average over the workers is in proportion to their sum.
- **Test.** Scenario 5203 in tests/attacks.
