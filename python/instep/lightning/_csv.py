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

    def drop_rows_found(self, logged_elsewhere: set[str]) -> None:
        """For a job that turns out to be new, so that they are an earlier experiment's.

        The last ones stay if they have those names at step 0, since another worker has logged them before `fit`.
        """
        if self.rows_found and (lines := self.read()):
            self._fs.rm_file(self.metrics_file_path)
            rows = [{name: text for name, text in zip(lines[0], line, strict=False) if text} for line in lines[1:]]
            start, names = min(self.rows_found, len(rows)), logged_elsewhere | {"epoch", "step"}
            while start and rows[start - 1].get("step") == "0" and names.issuperset(rows[start - 1]):
                start -= 1
            self.metrics[:0] = rows[start:]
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
