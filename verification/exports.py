"""Runs `instep export`, and writes what the file holds into the record, where the checker compares it with its own."""

import contextlib
import json
import os
import random
import subprocess
import threading

from safetensors import safe_open

from . import model
from .fleet import INSTEP, Fleet
from .record import Recorder

LIMIT_S = 60


def sources(fleet: Fleet) -> dict[str, list]:
    """Each way to name the job's data, as arguments of the command."""
    found = {"--join": ["--join", ",".join(fleet.addresses)]}
    if fleet.store:
        return found | {"--store": ["--store", fleet.store.url]}
    return found | {"--dir": [word for host in fleet.hosts for word in ("--dir", host.disk / "instep")]}


def export(fleet: Fleet, source: str, *options: str) -> int | str:
    """Returns the step that was exported, or why the command failed."""
    path = fleet.folder / "export.safetensors"
    path.unlink(missing_ok=True)
    command = [INSTEP, "export", "--out", path, *sources(fleet)[source], *options]
    environment = os.environ | fleet.hosts[0].environment
    try:
        answer = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=LIMIT_S)
    except subprocess.TimeoutExpired:
        return f"no answer in {LIMIT_S} s"
    if answer.returncode:
        return answer.stderr
    with safe_open(path, "np") as file:
        metadata, names = file.metadata(), file.keys()
        state = {name: file.get_tensor(name) for name in names}
    scalars = dict(json.loads(metadata["meta"])["dict"])
    state |= {"chain": scalars["chain"], "schedule": dict(scalars["schedule"]["dict"])}
    step, cursor = int(metadata["step"]), json.loads(metadata["cursor"])

    recorder = Recorder(fleet.record / "operator")
    owed = recorder.note([end for owed in cursor["owed"] for end in owed])
    fields = {"chain": state["chain"], "whole": model.whole_digest(state), "cursor": [cursor["next"], owed]}
    recorder.write("export", step=step, source=source, **fields)
    os.close(recorder.file)
    return step


@contextlib.contextmanager
def exporting(fleet: Fleet, seed: float):
    """Exports again and again meanwhile. Amid faults the command may fail, but no file that it writes may be wrong."""
    is_over, chance, errors = threading.Event(), random.Random(seed), []

    def repeat():
        try:
            while not is_over.wait(0.2):
                export(fleet, chance.choice(list(sources(fleet))))
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
    if errors:
        raise errors[0]
