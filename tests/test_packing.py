"""A batched `map` that packs short files loses none of them, and a job that has begun keeps its items."""

from pathlib import Path

import numpy as np
import pytest
from datasets.io.parquet import ParquetDatasetReader
from datasets.io.text import TextDatasetReader
from pyarrow import parquet, table

import instep
from harness import log
from in_process import Killed, run_here
from instep.data import from_huggingface

FILES = 12


def write_files(folder):
    for number in range(FILES):
        lines = [f"line {line} of file {number}" for line in range(1 + number % 4)]
        (folder / f"{number:02}.txt").write_text("\n".join(lines))
        parquet.write_table(table({"text": lines}), folder / f"{number:02}.parquet", row_group_size=2)


def pack(batch):
    words = " ".join(batch["text"]).split()
    return {"text": [" ".join(words[end - 8 : end]) for end in range(8, len(words) + 1, 8)]}


def stream_of(folder, kind="txt", function=pack):
    reader = TextDatasetReader if kind == "txt" else ParquetDatasetReader
    files = sorted(map(str, folder.glob(f"*.{kind}")))
    return reader(files, cache_dir=folder / "cache", streaming=True).read().map(function, batched=True)


@pytest.mark.parametrize("kind", ["txt", "parquet"])
def test_joined_shards_have_the_streams_items_in_any_order_of_reading(tmp_path, kind):
    write_files(tmp_path)
    data = from_huggingface(stream := stream_of(tmp_path, kind), shuffle=False)
    assert [data[position] for position in reversed(range(len(data)))] == list(stream)[::-1]


def test_a_batched_map_that_keeps_its_rows_leaves_the_order_alone(tmp_path):
    write_files(tmp_path)
    stream = stream_of(tmp_path, function=dict)
    assert from_huggingface(stream).fingerprint == from_huggingface(stream, shards=FILES).fingerprint


def train(folder, shards, until):
    data = from_huggingface(stream_of(Path(folder)), shards=shards)
    with instep.join({"steps": 0}, lambda _: None, global_batch=1, samples=len(data)) as job:
        for step in job.steps(until):
            if step.commit():
                log("item", text=data[step.samples[0]]["text"])


def test_a_new_job_joins_short_shards_by_itself_also_after_a_restart(cluster, tmp_path):
    """test_released_features.py has a job of 0.2.0, which must say that it keeps its items."""
    write_files(tmp_path)
    for until in 3, None:
        args = {"folder": str(tmp_path), "shards": None, "until": until}
        cluster.finish(cluster.host(train, args=args, dir=cluster.dir / "job", patience=120))
    assert [each.text for each in cluster.events("item")] == [each["text"] for each in stream_of(tmp_path)]


def test_the_lengths_of_joined_shards_are_kept_too(tmp_path):
    write_files(tmp_path)
    for _ in range(2):
        assert list(from_huggingface(stream := stream_of(tmp_path), lengths=tmp_path / "lengths")) == list(stream)
        assert len(list(tmp_path.glob("lengths*"))) == 2


class Count:
    """Its state is no container."""

    def __init__(self, kind):
        self.make = {"array": np.array, "number": int, "text": str, "bytes": lambda it: b"%d" % it}[kind]
        self.value = None if kind == "text" else self.make(0)

    def apply(self, _):
        self.value = self.make(int(self.value or 0) + 1)

    def state_dict(self):
        return self.value

    def load_state_dict(self, value):
        self.value = value


def count(folder, kind, last):
    data, state = from_huggingface(stream_of(Path(folder))), Count(kind)
    with instep.join(state, state.apply, global_batch=1, samples=len(data)) as job:
        for step in job.steps():
            assert step.commit() and state.value == state.make(step.number)
            log("item", text=data[step.samples[0]]["text"])
            if step.number == 5:
                raise Killed
            if step.number == last:
                break


@pytest.mark.parametrize("kind", ["array", "number", "text", "bytes"])
def test_so_does_one_whose_state_is_no_container(cluster, tmp_path, kind):
    write_files(tmp_path)
    for last in 3, None, None:
        run_here(cluster, count, {"folder": tmp_path, "kind": kind, "last": last})
    assert [each.text for each in cluster.events("item")] == [each["text"] for each in stream_of(tmp_path)]
