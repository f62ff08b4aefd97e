"""The hashes of format 4 cover its own record of ties. A replay of its steps must give that record, byte for byte."""

import functools
import json
import lzma
import re
from pathlib import Path

import pytest

import instep
import test_shared_containers as shared
from replicas import STEPS, Worker, snapshots_of
from test_state_fuzz import random_program


def programs(seeds=40):
    named = {case.__name__: case for case in shared.SOUND if len(case()) == 2}
    return named | {
        f"{seed} {is_object}": functools.partial(random_program, seed, is_object)
        for seed in range(seeds)
        for is_object in (False, True)
    }


def in_format_4(snapshot, record):
    meta, *rest = snapshot
    values = re.split(r',"(?:kept|ties|layout)":', meta)[0]
    return values + "".join(f',"{key}":{text}' for key, text in record.items() if text) + "}", *rest


def check_replay(program, records):
    """The last step is the first of the present format."""
    snapshots = snapshots_of(program)
    released = list(map(in_format_4, snapshots, records))
    worker = Worker(program)
    worker.load(released[0])
    for step in range(1, STEPS):
        worker.apply(step, is_format_4=True)
        worker.check_has(released[step])
        Worker(program).load(released[step])
    worker.apply(STEPS)
    # The state goes on recording that its job began under an earlier version.
    meta, *rest = snapshots[STEPS]
    worker.check_has((meta.replace('"layout":6', '"layout":5'), *rest))


def test_every_program_that_is_still_accepted_replays_its_released_steps():
    records = json.loads(lzma.decompress((Path(__file__).parent / "data/format-4/ties.json.xz").read_bytes()))
    accepted = 0
    for name, program in programs().items():
        try:
            snapshots_of(program)
        except instep.UsageError:
            continue
        check_replay(program, records[name])
        accepted += 1
    assert accepted > 50


def test_a_program_that_is_now_refused_replays_its_released_steps_and_takes_no_new_one():
    records = json.loads(lzma.decompress((Path(__file__).parent / "data/format-4/ties.json.xz").read_bytes()))
    refused = 0
    for name, program in programs().items():
        try:
            snapshots_of(program)
            continue
        except instep.UsageError:
            refused += 1
        worker = Worker(program)
        worker.load(in_format_4(worker.snapshot(), records[name][0]))
        for step in range(1, STEPS + 1):
            worker.apply(step, is_format_4=True)
            worker.check_has(in_format_4(worker.snapshot(), records[name][step]))
        with pytest.raises(instep.UsageError, match="hint"):
            worker.apply(STEPS + 1)
    assert refused > 20
