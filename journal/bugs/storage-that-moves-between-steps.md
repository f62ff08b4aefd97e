# A tensor's storage that moves between two steps

Status: open.

It is fixed for plain and pinned tensors, subclasses and a `DTensor`'s local part. It is left where PyTorch lacks `UntypedStorage._swap_data_ptr_` and the memory is not from its own allocator, as NumPy's and pinned memory are not.

- **Found by** an independent review of the state's watch. 594fb2cb has it too, so the watch is not its cause.
- **How it showed.** The state of `instep.join` has a large PyTorch tensor, and the loop calls `share_memory_()` on it. The worker died of SIGSEGV. A queue of `torch.multiprocessing` makes that call too. No wrong step was committed in six runs.
- **Cause.** The worker keeps NumPy views of the state while the loop runs, for a snapshot's thread, for the watch, and to see whether the loop has changed it. A view keeps the storage alive, but `share_memory_` gives that storage other memory, and frees the old.
- **Rule.** A view of the state holds the memory, and not the storage. `_arrays/lasting.py` hands a storage's memory to a second storage that the program never sees, and makes the views from that one. No byte is copied and no address changes. The old memory is freed with the last view. A view takes 4 µs in place of 1, on a busy machine.
- **Where the owner can't change beforehand,** the storage's two sharing methods first set the old memory aside, by that swap or else by a lazy clone. It then lives as long as the storage, which costs one more copy of such a tensor.
- **Other options.** A check of the addresses comes too late for the threads. A lazy clone shares the memory, but any operation that may write then copies it. A wrapper around PyTorch's sharing methods would have to stop those threads from a queue's own thread. Where the memory can't change its owner, a copy would be safe, but every such state would then be copied in every step.
- **Tests.** `test_a_loop_may_move_a_tensor_to_shared_memory` in tests/test_state.py makes the pages unreadable if they were freed, so it can't pass by chance. It imitates pinned memory and an older PyTorch, and is expected to fail for the case that is left. The next test shows that a change is still refused.
