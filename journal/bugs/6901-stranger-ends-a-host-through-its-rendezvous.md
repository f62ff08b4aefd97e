# A stranger could end a host through its rendezvous

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Another machine, without the token, read a group's keys, filled its memory, and spoilt its later launches.
- **Cause.** The launcher gave only `MASTER_PORT`, so PyTorch started its server on every address.
- **Fix.** The launcher gives each launch of a group a file in memory, which it hands only to processes of its own user, and python/_instep_rendezvous.py has PyTorch meet there. A plain worker's group of one gets a store in its own memory. Gloo and NCCL are told to use loopback. A bind to loopback was dropped, since it leaves the machine's other users. A file in `--dir` was dropped, since a full disk would then stop restarts. Gloo's and NCCL's own ports still accept a local connection, as they do under torchrun.
- **Test.** Scenario 6901, and tests/test_nothing_is_open.py, which lists a fleet's sockets.
- **Cost.** The file is polled every 10 ms while a group is being made. It has not run with NCCL.
