"""Sees to it that no log is lost with its writer, whether it comes from `self.log` or goes straight to a logger."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

from .._trainers.hooks import replaced
from .._trainers.run import Run


class ConfirmedLogs:
    def __init__(self, trainer: Any, run: Run) -> None:
        self._trainer = trainer
        self._run = run
        self._is_in_connector = False
        self._direct: list[Callable[[], None]] | None = None
        """The direct calls inside `confirming`."""

    @contextlib.contextmanager
    def confirming(self) -> Iterator[None]:
        """For hooks that every member calls. Only some may log there, so all ask once if the writer got through."""
        calls: list[Callable[[], None]] = []
        with replaced(self, "_direct", calls):
            yield
        if self._trainer.loggers:
            self._run.confirm_log(lambda: [call() for call in calls])

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        connector = self._trainer._logger_connector
        with contextlib.ExitStack() as stack:
            wrapped = functools.partial(self._log_by_connector, connector.log_metrics)
            stack.enter_context(replaced(connector, "log_metrics", wrapped))
            for logger in self._trainer.loggers:
                wrapped = functools.partial(self._log_directly, logger, logger.log_metrics)
                stack.enter_context(replaced(logger, "log_metrics", wrapped))
            yield

    def _log_by_connector(self, stock: Callable[..., object], metrics: dict[str, Any], step: int | None = None) -> None:
        def log(metrics: dict[str, Any]) -> None:
            with replaced(self, "_is_in_connector", True):
                stock(metrics, step)

        trainer = self._trainer
        place = {"epoch": trainer.current_epoch, "step": trainer.fit_loop.epoch_loop._batches_that_stepped}
        kept = place | metrics if step is None else dict(metrics)
        log(metrics)
        if metrics and trainer.loggers:
            self._run.confirm_log(lambda: log(kept))

    def _log_directly(self, logger: Any, stock: Callable[..., object], /, *args: Any, **options: Any) -> None:
        """As `LearningRateMonitor` does. The logger would keep the row in memory until the connector's next call."""

        def log() -> None:
            stock(*args, **options)
            if self._run.is_writer:
                logger.save()

        if self._is_in_connector:
            stock(*args, **options)
            return
        log()
        if self._direct is not None:
            self._direct.append(log)
