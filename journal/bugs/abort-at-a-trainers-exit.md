# A Trainer's worker aborted as it exited

Status: fixed.

- **Found by** one run of scenario 1407 on a loaded machine.
- **How it showed.** The job finished after an early stop. The worker then printed "terminate called without an active exception" and died of SIGABRT, so the run failed. No step was lost.
- **Cause.** Under `instep run`, Accelerate makes a Gloo process group of one rank, and the Trainer's last collective (`store_flos`) comes some 20 ms before the exit. Gloo's thread wakes the caller first, and then frees the tensors, for which it needs the interpreter's lock.
  If it is still waiting for that lock when the shutdown begins, Python ends it with `pthread_exit`, which unwinds through a C++ destructor. A thread that asks later is safe, since PyTorch then leaks the object. So it takes a thread that is starved for just that moment.
- **How it was traced.** gdb, stopped where the shutdown begins, showed no thread of instep's, and two of Gloo's. A program with one collective, whose Gloo threads had the least priority, then aborted with the same words in one run of three. The scenario's own program did not in three runs, so this is the only cause that was found, and it is not proven to have been that run's.
- **Fix.** The last of instep's exit handlers releases the lock, and waits until each other thread that is running, or waiting for a core, has gone to sleep once (python/instep/_process/late_threads.py). That covers any library's threads. It gives up on a thread after half a second of that thread's processor time, and on all after 5 s.

| other option | why not |
| --- | --- |
| `destroy_process_group` at the exit | It joins the threads only if nothing else refers to the group. With one reference, they were still there. It also takes the group from later exit handlers. |
| A last `barrier` | It is a collective too, so its own end has the same race. |
| No process group | Libraries take their device from `LOCAL_RANK`, and then make one. |

- **Cost.** A program that leaves a thread computing exits half a second later.
- **Test.** `test_a_thread_of_gloo_that_frees_a_tensor_late_does_not_abort_the_process` in tests/test_torch_exit.py forces the race. Without the fix it aborted in four runs of four.
