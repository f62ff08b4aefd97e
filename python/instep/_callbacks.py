"""The user's `on_commit` and `on_resize`, in the form that the native module calls."""

from collections import deque
from collections.abc import Callable

from ._errors import UnsupportedType
from ._records import Receipt, ReceiptFields, receipt_from
from ._replica import Replica

OnReceipt = Callable[[Receipt], object]


class Callbacks:
    def __init__(self, replica: Replica, on_commit: OnReceipt | None, on_resize: OnReceipt | None) -> None:
        for name, callback in ("on_commit", on_commit), ("on_resize", on_resize):
            if callback is not None and not callable(callback):
                raise UnsupportedType(f"{name} must be a function of one receipt, not {callback!r}")
        self.wants_receipts = on_commit is not None or on_resize is not None
        self._replica = replica
        self._on_commit = on_commit
        self._on_resize = on_resize
        self._epoch: int | None = None
        self._resizes: deque[Receipt] = deque()

    def handle_receipt(self, fields: ReceiptFields, applied: int) -> None:
        """Runs in the middle of a native call, which may have loaded a snapshot."""
        self._replica.applied = applied
        receipt = receipt_from(fields)
        if receipt.epoch != self._epoch and self._on_resize is not None:
            self._resizes.append(receipt)
        self._epoch = receipt.epoch
        if self._on_commit is not None:
            self._on_commit(receipt)

    def report_resizes(self) -> None:
        """Runs once the native call has returned, so that `on_resize` may call the job."""
        while self._resizes and self._on_resize is not None:
            self._on_resize(self._resizes.popleft())
