# A tensor's storage that moves between two steps

Status: open.

It is fixed for plain tensors, subclasses and a `DTensor`'s local part. It is left for pinned tensors, and for versions of PyTorch without `UntypedStorage._swap_data_ptr_`.

- **Found by** an independent review of the state's watch. 594fb2cb has it too, so the watch is not its cause.
- **How it showed.** The state of `instep.join` has a large PyTorch tensor, and the loop calls `share_memory_()` on it. The worker died of SIGSEGV. A queue of `torch.multiprocessing` makes that call too. No wrong step was committed in six runs.
- **Cause.** The worker keeps NumPy views of the state while the loop runs, for a snapshot's thread, for the watch, and to see whether the loop has changed it. A view keeps the storage alive, but `share_memory_` gives that storage other memory, and frees the old.
- **Rule.** A view of the state holds the memory, and not the storage. `_arrays/lasting.py` hands a storage's memory to a second storage that the program never sees, and makes the views from that one. No byte is copied and no address changes. The old memory is freed with the last view. A view takes 4 µs in place of 1, on a busy machine.
- **Other options.** A check of the addresses comes too late for the threads. A lazy clone shares the memory, but any operation that may write then copies it. A wrapper around PyTorch's sharing methods would have to stop those threads from a queue's own thread. Where the memory can't change its owner, a copy would be safe, but every such state would then be copied in every step.
- **Tests.** `test_a_loop_may_move_a_tensor_to_shared_memory` in tests/test_state.py makes the pages unreadable if they were freed, so it can't pass by chance. It is expected to fail for the two cases that are left, which it imitates. The next test shows that a change is still refused.
