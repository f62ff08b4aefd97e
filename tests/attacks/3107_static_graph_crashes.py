"""A script from DDP gives the Trainer `ddp_static_graph=True`. There is one worker, and no fault.

Today: the first backward pass fails with "INTERNAL ASSERT FAILED ... please report a bug to PyTorch". So does a loop
with Accelerate's `DistributedDataParallelKwargs(static_graph=True)`.

Right: it trains as the stock Trainer does under DDP, or gets a `UsageError` that names the setting (D105, D199).

Cause: `plain_model` in torch/_plain.py leaves Accelerate's `DistributedDataParallel` in `no_sync` for good, and a
static graph needs its first pass to be synchronised.

Control: the setting is left out.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, main


def run(lab):
    group = {"RANK": 0, "LOCAL_RANK": 0, "WORLD_SIZE": 1, "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": 0}
    settings = {"STATIC": int(not CONTROL), "GLOO_SOCKET_IFNAME": "lo"}
    stock = start_stock(lab, "p3107_static.py", **group, **settings)
    machine = lab.alone("machine", "--restarts", 0, program="p3107_static.py", **settings)
    await_stock(stock)
    is_refused(machine)


main(run)
