# The loaders of a killed worker stayed for ever

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Under a fork server, each kill left `num_workers` processes, which also kept the run's output open.
- **Cause.** PyTorch's loaders watch their parent, which is the fork server, and that stays for as long as they do.
- **Fix.** A daemonic child of `multiprocessing` asks the kernel for SIGKILL when the pipe from its parent closes. Python would have ended such a child at an orderly exit. That also works when the whole host is killed. A subreaper in the launcher was weighed and dropped: it can't tell whose orphan a process is, and would end what a program has detached on purpose.
- **Test.** Scenario 6709, and tests/pythons under each way of starting a process.
- **Cost.** Three `fcntl` calls in each such child.
