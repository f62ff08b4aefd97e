"""A `DataLoader`'s processes outlive a notice that a scheduler sends to every process.

Each of them installs PyTorch's handler of SIGTERM, and its death raises an error in the worker. So that is wrapped.
A `worker_init_fn` would reach only the loaders that instep is shown, and not, say, the one for evaluation.
"""

import multiprocessing

from torch.utils.data._utils import signal_handling

from ... import _native

_NAME = "_set_worker_signal_handlers"
_set_handlers_of_pytorch = getattr(signal_handling, _NAME)


def _set_handlers() -> None:
    _set_handlers_of_pytorch()
    worker = multiprocessing.parent_process()
    if worker and worker.pid:
        _native.outlive_notices(worker.pid)


setattr(signal_handling, _NAME, _set_handlers)
