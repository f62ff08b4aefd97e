# A tensor's storage that moves between two steps

Status: open.

- **Found by** an independent review of the state's watch. 594fb2cb has it too, so the watch is not its cause.
- **How it shows.** The state of `instep.join` has a large PyTorch tensor, and the loop calls `share_memory_()` on it. The worker dies of SIGSEGV. A queue of `torch.multiprocessing` makes that call too. No wrong step was committed in six runs, and the same call on the model of `instep.torch.join` ran well.
- **Likely cause.** The worker keeps NumPy views of the state while the loop runs, and reads them again to see whether the loop has changed it. A view keeps the storage alive, but `share_memory_` gives that storage other memory, and frees the old.
- **Why a check of the addresses is not enough.** A snapshot's thread and the watch read those views while the loop runs, and so before any such check.
- **Until it is fixed,** call it before `join`, or send a clone.
- **Test.** `test_a_loop_may_move_a_tensor_to_shared_memory` in tests/test_state.py. It makes the freed pages unreadable, so it can't pass by chance.
