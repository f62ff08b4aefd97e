# One process of a test run died, and nobody knows why

**Status:** open, and not reproduced.

- **Found by** CI, once, on c61fff9d.
- **How it showed.** A pytest worker died in `test_a_program_that_is_now_refused_replays_its_released_steps_and_takes_no_new_one` of tests/test_released_ties.py, after about nine minutes of other tests. The saved part of the output names no signal. That test calls the native module in its own process, so a fault of memory there is not ruled out.

| try | result |
| --- | --- |
| The test 123 times, with random thresholds of the garbage collector, mostly under `PYTHONMALLOC=debug` | It passed. |
| The test under Valgrind, with and without PyTorch imported | There was no invalid access. |
| The 998 tests that start no cluster, shuffled over four processes, with both allocators poisoning freed memory | None crashed. |
| Reading the code by which tests and agents send signals, for one that could hit a reused id | None was found that runs beside that test. |

- **Cause, fix and test.** There are none.
