# Watching the state in place of hashing it

Status: current.

## The problem
Since [the fix for a sole survivor's drift](bugs/drift-taken-for-a-change.md), every member hashed all of each result before its loop got it. The main job's goodput fell from 0.92 to 0.87.
Time marks showed why. The hash took 3.0 ms of a worker's 13 ms of processor time, and two fingerprints 0.7 more. With 16 workers to a core, the last worker got its step after 242 ms, and the last local sum was 10 ms late.

The hash is needed only if members are lost, if the loop writes to the state, or for a `flush`. But it must be of the bytes as `apply` left them.

## The design
`crates/worker/src/watch` write-protects the result's whole pages with `userfaultfd`, and copies the bytes at the arrays' ends. A write waits while a thread hashes the result. So the hash is always the one that would have been
taken at once, and the protocol's rules are the same. They differ in two places:
- After a loss, a member whose state is untouched compares only its new share. Otherwise all would hash everything after each loss.
- Among many hosts, a member reports its whole hash when it has taken it, and not right after `apply`.

The members still hash their shares after `apply` and at the end of each step. So a write that the watch can't see is found as before, unless that block's hashers are lost in the same step.

| what could go wrong | what is done |
| --- | --- |
| Another mapping of the same pages | Only private, anonymous pages are watched. |
| A device's writes | Nothing is watched in a process that has mapped a device or pinned memory. That is looked up when the arrays move, and every 64 results. |
| A replica whose arrays are not all of its state | Only one that gives `keep_arrays` is watched: that of `instep.join`, and the stand-in's. In a group, [each process watches its own](group-goodput.md), unless the state is sharded. |
| PyTorch frees or moves a storage that a view refers to | `instep.torch` is never watched. |
| The loop replaces an array | The result's arrays are kept until the next `apply`. |
| Pages are discarded or remapped | `PAGEMAP_SCAN` shows that they have lost their protection. A worker that then needs the hash fails with a `UsageError`. |
| The watch costs more than the hash, as with 15 GB in small pages, or an `apply` that makes new arrays | Each worker times both, and goes back to hashing for 256 results. |
| A fork | The child has no protection, and never touches its parent's. |
| The kernel refuses | The worker hashes at once. |

Protection is lifted while the worker waits for the step's verdict, and is put back before any callback, signal handler or return to the loop. It is not lifted in a program that has other threads.

## The options
The figures are from a quiet AMD EPYC with 32 cores, one run each. The time marks and switches are in the commits `b3b4451b` and `e897482d`. "Wake" is how long after the first worker the one that ends last begins `apply`.

| option | the main job's median calm step, ms | wake, ms | verdict |
| --- | --- | --- | --- |
| Hash at once | 334.8 | 2.2 | It remains wherever the watch can't be used. |
| Watch, and lift the protection just before `apply` | 321.2, 321.3; in a second sitting 323.3 | 5.5, 6.4; 6.0 | The lifting takes 0.11 ms, and 16 workers queue for each core. |
| **Watch, and lift it while waiting** | 320.4, 320.6 in the second sitting | 3.3, 3.1 | Chosen. |
| Let `apply`'s first write lift it | | | A prototype gained as much, but only because the stand-in counts that time as compute. |
| A quicker hash | | | Not run in the job. The hash reads 4.2 GB/s there, against 14.5 alone, so it waits for memory. A port that reads ahead gains 15% at best on this processor, which is 0.45 of the 3.7 ms. |
| Hash behind the loop, on another thread | | | It costs the same processor time, which is what the main job lacks. |

[The whole job's figures](runs/goodput-with-the-watch.md) are from three runs. In medium.toml the watch alone took the median step from 393.5 to 380.0 ms.

## Without privileges
We tried each mode as the user `nobody`, on Linux 7.3 with `vm.unprivileged_userfaultfd=0`, with a `read` into a protected page.

| mode | what happened | verdict |
| --- | --- | --- |
| Faults in the kernel are held too | The descriptor is refused. It needs `CAP_SYS_PTRACE`, that setting, or access to `/dev/userfaultfd`. | Used where it is allowed. |
| `UFFD_USER_MODE_ONLY` | The `read` fails with `EFAULT`. | A sound program would fail. `mprotect` has the same fault. |
| The same, with asynchronous protection | The `read` works, and the page shows as written. Its old bytes are gone. | See below. |

Asynchronous protection tells that the loop has written, but not what was there. If that block's hashers are lost, a loop that has borrowed the state and put it back can't be told from one that has changed it. One of the two would get a wrong verdict,
in the first step in which it writes. That is rare, but it is the bug again, so **an unprivileged worker hashes at once.** No container was run. Its filter may refuse the system call, which is why the device is tried too.

## Tests
- `crates/worker/src/watch/tests.rs` writes by the loop, a thread and the kernel, and discards, remaps and forks. `tests/test_watched_state.py` borrows a watched state.
- The simulator watches every result in a third of its runs and timings, none in a third, and a random half in the rest.
- The model checker has two workers, whose share is the whole state, so it never reaches the watch.
