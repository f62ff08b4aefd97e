# One process of a test run died, and nobody knows why

Status: open.

- **Found by** CI, once, on c61fff9d.
- **How it showed.** A pytest worker died in `test_a_program_that_is_now_refused_replays_its_released_steps_and_takes_no_new_one` of tests/test_released_ties.py, after about nine minutes of other tests. The saved part of the output names no signal. That test calls the native module in its own process, so a fault of memory there is not ruled out.

| try | result |
| --- | --- |
| The test 123 times, with random thresholds of the garbage collector, mostly under `PYTHONMALLOC=debug` | It passed. |
| The test under Valgrind, with and without PyTorch imported | There was no invalid access. |
| The 998 tests that start no cluster, shuffled over four processes, with both allocators poisoning freed memory | None crashed. |
| Reading the code by which tests and agents send signals, for one that could hit a reused id | None was found that runs beside that test. |
| A second reading of the native module and of the shared memory, for an array that outlives its memory | Whatever was lent stays mapped for good. The test starts no thread, so no signal for a reused thread id can hit it. |
| About 300 tests, most of which join a job in pytest's own process, with both allocators poisoning freed memory. After every 15, each array and tensor was looked up in the process's mappings, and the garbage of all 15 was collected | No array lay outside a mapping, no passing test left a job open, and no collection crashed. |

- **One way to die like this was found.** A worker kills itself when its agent is gone. So a test that joined in pytest's own process, and left its job open, ended pytest with SIGKILL and without a word once its host was killed. That was seen twice, when a `join` raised after it had connected.
  If the heartbeat's thread is starved, the next test gets the blame. No test is known to have left a job open in the run that crashed, so this may not be its cause. The kernel's killer of large processes is not ruled out either.
- **Fix.** `run_here` in tests/in_process.py now closes such a job first, and fails its test. The crash itself has not been reproduced.
- **Test.** tests/test_in_process.py, for that one way.
