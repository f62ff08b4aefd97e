# A sharded job never saves its first snapshot

Status: fixed.

- **Found by** the test of the manual's sharded program, on the first machine with AVX-512. It then hung in about half of its runs.
- **How it showed.** The leader gave the snapshot of step 0 up again and again, since "its bytes are not that step's result".
- **Cause.** The state has the first worker's seed as text. Without `manual_seed`, each process has its own, of 19 or 20 digits. The arrays begin at a multiple of 64 bytes after the texts, and each process places its own rows.
  The state also names the processor's kernels, and the two further letters of `AVX512` must have brought the texts' end to such a multiple. A seeded copy of the program never hung.
- **Fix.** A sharded `apply` may draw no random numbers, so its state no longer has the seed. If the processes' initial states have different sizes for any other reason, `join` raises an error that shows the difference.
- **Tests.** `test_processes_may_begin_with_seeds_and_texts_of_their_own` and `test_initial_states_of_different_sizes_are_refused`, in tests/test_torch_sharded_refusals.py. The manual's program hung in 7 of 16 runs before, and in none of 8 after.
