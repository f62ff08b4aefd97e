"""Two workers begin together under Lightning, after `seed_everything`. `on_train_epoch_start` shuffles the data set
with `torch.randperm`, as scripts do that draw new pairs or a new subset for each epoch. There is no fault.

Today: from the second epoch on each worker draws another order, so a quarter of the items are trained twice, and as
many never. Nothing warns. Under DDP all ranks draw the same.

Right: the order of the data follows from the seed, and not from the worker (D105, D196).

Cause: `Run.seeded_for` in _trainers/run.py seeds PyTorch for each batch, and puts back only `random` and NumPy. So the
hooks between steps go on from each worker's own last batch.

Control: the hook draws from NumPy.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def distinct_items(lab, process):
    batches = lab.notes("batches", [process])
    return [len({item for it in batches if it["epoch"] == epoch for item in it["items"]}) for epoch in range(3)]


def run(lab):
    draws = "numpy" if CONTROL else "torch"
    stock = start_stock(lab, "p3105_hook.py", DRAWS=draws, RANKS=2, MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo")
    machine = lab.alone("machine", "--min-workers", 2, workers=2, program="p3105_hook.py", DRAWS=draws)
    await_stock(stock)
    if not is_refused(machine):
        ours, theirs = distinct_items(lab, machine), distinct_items(lab, stock)
        expect(ours == theirs, f"the epochs have had {ours} distinct items, and under DDP {theirs}")


main(run)
