"""The record: a folder for each host, with one line of JSON for each thing that a worker sent or got.

A line is written before the thing is sent, or as soon as it is got, with no buffer, so a kill loses none. Long lists
that many lines repeat are kept once, as notes.
"""

import hashlib
import json
import os
import time
from pathlib import Path


class Recorder:
    def __init__(self, folder: Path):
        self.notes = folder / "notes"
        self.notes.mkdir(parents=True, exist_ok=True)
        self.file = os.open(folder / "events.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        # The time of day is read once for each folder, because clocks are among the things that get broken.
        self._keep("clock", repr(time.time() - time.monotonic()))
        self.offset = float((self.notes / "clock").read_text())
        self.worker = 0

    def write(self, what: str, **fields):
        line = {"is": what, "by": self.worker, "at": round(time.monotonic() + self.offset, 2), **fields}
        os.write(self.file, b"\n" + json.dumps(line, separators=(",", ":")).encode())

    def note(self, numbers: list[int]) -> str:
        text = json.dumps(numbers)
        name = hashlib.shake_128(text.encode()).hexdigest(6)
        self._keep(name, text)
        return name

    def _keep(self, name, text):
        if not (self.notes / name).exists():
            draft = self.notes / f".{os.getpid()}"
            draft.write_text(text)
            draft.rename(self.notes / name)


def read(root: Path) -> tuple[list[dict], dict[str, list[int]]]:
    """Every event under `root`, each worker's in their order, and the notes by name."""
    events, notes = [], {}
    for file in sorted(root.rglob("events.jsonl")):
        for line in file.read_text().split("\n"):
            if line.endswith("}"):  # a kill can cut a line short
                events.append(json.loads(line))
        for note in (file.parent / "notes").glob("[!.]*"):
            if note.name not in notes:
                notes[note.name] = json.loads(note.read_text())
    return events, notes
