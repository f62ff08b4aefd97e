# 325: A dead worker's children kept its shared memory

Status: fixed.

**How it showed.** Each kill of a worker with a process pool leaked its whole arena, and after the run the children held the heap
of results too. An independent review of `17b4704` found it.

**Cause.** The agent only closed its own descriptors, and the children had inherited theirs.

**Fix.** The agent empties an arena when it lets go of it. At the end of a run it stops its threads, and empties the heap once
none of them holds it, so that no write can save zeros.

**Test.** `tests/test_launcher.py::test_the_children_of_a_dead_worker_keep_no_shared_memory`, which fails without the fix.
Scenario 325 passes.

**Cost.** The exit waits up to 2 s for those threads. After that, or if the agent is killed, interrupted or turned away, children
that live on still keep the memory.

**Review.** An independent review ran the scenario with a store, and ended it by a notice. The memory was freed.
