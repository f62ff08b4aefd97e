"""A `CSVLogger` whose file other workers write too."""

import csv
from typing import Any

from lightning.pytorch.loggers.csv_logs import ExperimentWriter


class SharedWriter(ExperimentWriter):
    """The stock one deletes the file that it finds, and knows only its own columns."""

    rows_found = 0
    """When this process opened the file."""

    def read(self) -> list[list[str]]:
        if not self._fs.isfile(self.metrics_file_path):
            return []
        with self._fs.open(self.metrics_file_path, "r", newline="") as file:
            return list(csv.reader(file))

    def drop_rows_found(self) -> None:
        """For a job that turns out to be new, so that they are an earlier experiment's."""
        if self.rows_found and (rows := self.read()):
            self._fs.rm_file(self.metrics_file_path)
            own = (zip(rows[0], row, strict=False) for row in rows[1 + self.rows_found :])
            self.metrics[:0] = [{name: text for name, text in row if text} for row in own]
            self.save()
        self.rows_found = 0

    def save(self) -> None:
        self.metrics_keys: list[str] = []
        if self.metrics and self._fs.isfile(self.metrics_file_path):
            with self._fs.open(self.metrics_file_path, "r", newline="") as file:
                self.metrics_keys = next(csv.reader(file), [])
        super().save()


def open_shared(logger: Any) -> Any:
    """Returns the logger's writer, which is made a `SharedWriter` also if it has a class of its own."""
    if logger._experiment is not None and logger._experiment.log_dir != logger.log_dir:
        logger._experiment = None
    is_open = logger._experiment is not None
    ExperimentWriter._check_log_dir_exists = lambda _: None
    try:
        writer = logger.experiment
    finally:
        del ExperimentWriter._check_log_dir_exists
    if isinstance(writer, ExperimentWriter) and not issubclass(kind := type(writer), SharedWriter):
        writer.__class__ = SharedWriter if kind is ExperimentWriter else type(kind.__name__, (SharedWriter, kind), {})
        writer.rows_found = 0 if is_open else len(writer.read()[1:])
    return writer
