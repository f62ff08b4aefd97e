"""Writes down what a released version records about ties in each step of the programs in `test_released_ties.py`.

    CHECKOUT/.venv/bin/python tests/data/make_released_ties.py tests/data/format-4/ties.json.xz

CHECKOUT is that version's source, after `make build .venv/test.installed`. Format 4 is of 759261fb.
"""

import json
import lzma
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

import instep
from instep._replica import Replica
from replicas import STEPS
from test_released_ties import programs


def records_of(program) -> list[dict[str, str]]:
    state, apply = program()
    replica, records = Replica(state, lambda update: apply(update.step)), []
    for step in range(STEPS + 1):
        if step:
            replica.apply(instep.Update(step, 1, False))
        records.append({"kept": replica.note_read(replica.current()), "ties": replica.ties_json()})
    return records


if __name__ == "__main__":
    records = {name: records_of(program) for name, program in programs(*map(int, sys.argv[2:])).items()}
    Path(sys.argv[1]).write_bytes(lzma.compress(json.dumps(records).encode()))
