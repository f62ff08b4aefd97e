# A joiner with many workers fell silent in its first step

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** 6 of 14 joiners with large steps were removed for 0.3 to 0.7 s of silence.
- **Cause.** The control thread called `spawn_blocking` for each worker and round. Each new thread needed the memory map for writing, while the earlier ones held it in `MADV_COLLAPSE`.
- **Fix.** The control thread starts no thread. It hands moves to huge pages, the start of a lane, and the freeing of slices and arenas to the data threads, which exist already. The moves take turns, so whoever maps memory, as for a new worker's arena, waits for 32 MiB at most. Huge pages stay.
- **Test.** Scenario 6601.
- **Cost.** A host's arenas get their huge pages one after another, so its first large steps run on small pages for longer. Later steps are as before.
