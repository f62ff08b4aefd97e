"""A `datasets` stream that is opened in the middle gives its own items, and reads only its present chunk again."""

import csv
import gzip
import json
import random
from pathlib import Path

import datasets
import pytest
import torch
from datasets.io.csv import CsvDatasetReader
from datasets.io.json import JsonDatasetReader
from datasets.io.parquet import ParquetDatasetReader
from datasets.io.text import TextDatasetReader
from pyarrow import parquet, table

import instep
from instep.data import from_huggingface

ROWS, CHUNK = 200, 20


def stream_of(kind, folder, padding=""):
    """Row n has a text that begins with n in three digits. The files have what a search for line ends could miss."""
    path, texts = folder / f"rows.{kind}", [f"{n:03} é{padding}" for n in range(ROWS)]
    options = {"chunksize": CHUNK * (len(padding) + 6)}
    if kind == "parquet":
        reader, options = ParquetDatasetReader, {}
        parquet.write_table(table({"text": texts}), path, row_group_size=CHUNK, compression="none")
    elif kind == "csv":
        reader, options = CsvDatasetReader, {"chunksize": CHUNK}
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([["text"], *(row for text in texts for row in ([f'{text},"\n\n'], []))])
    elif kind == "txt":
        reader = TextDatasetReader
        path.write_bytes("".join(text + ("\n", "\r\n", "\r")[n % 3] for n, text in enumerate(texts)).encode())
    else:
        reader, data = JsonDatasetReader, "".join(json.dumps({"text": text}) + "\n\n" for text in texts).encode()
        path.write_bytes(gzip.compress(data) if kind == "json.gz" else data.rstrip())
    return reader(str(path), cache_dir=folder / "cache", streaming=True, **options).read()


def numbered(row):
    return {"n": int(row["text"][:3])}


def pack(batch):
    """Its items depend on where the batch begins, and some batches give none."""
    total = int(sum(batch["n"]))
    return {"n": [total + each for each in range(total % 5)]}


def bytes_read():
    return int(Path("/proc/self/io").read_text().split()[1])


@pytest.mark.parametrize("kind", ["json", "csv", "txt", "parquet", "json.gz"])
def test_a_resume_reads_and_maps_only_its_present_chunk(tmp_path, kind):
    def note(batch):
        mapped.extend(numbers := [int(text[:3]) for text in batch["text"]])
        return {"n": numbers}

    mapped, padding = [], "x" * 20_000
    stream = stream_of(kind, tmp_path, padding).map(note, batched=True, batch_size=7, remove_columns="text")
    assert [row["n"] for row in from_huggingface(stream, lengths=tmp_path / "lengths")] == list(range(ROWS))
    mapped.clear()
    before = bytes_read()
    assert from_huggingface(stream, lengths=tmp_path / "lengths")[170] == {"n": 170}
    assert min(mapped) > 170 - 2 * CHUNK
    assert kind == "json.gz" or bytes_read() - before < 2.5 * CHUNK * len(padding)


STAGES = [
    lambda it: it.map(lambda row: {"n": row["n"] + 1}),
    lambda it: it.filter(lambda row: bool(row["n"] % 3)),
    lambda it: it.filter(lambda batch: [n % 50 > 15 for n in batch["n"]], batched=True, batch_size=6),
    lambda it: it.map(pack, batched=True, batch_size=3),
    lambda it: it.map(pack, batched=True, batch_size=7, drop_last_batch=True),
    lambda it: it.with_format("arrow").map(lambda rows: rows.slice(1), batched=True, batch_size=4).with_format(None),
    lambda it: it.cast(datasets.Features({"n": datasets.Value("int32")})),
    lambda it: it.map(lambda row, index: {"n": row["n"] + index}, with_indices=True),
    lambda it: it.skip(3),
]


@pytest.mark.parametrize("kind", ["json", "csv", "txt", "parquet", "json.gz"])
def test_any_stages_give_the_streams_own_items_wherever_it_is_opened(tmp_path, kind):
    draw, rows = random.Random(kind), stream_of(kind, tmp_path).map(numbered).select_columns("n")
    for turn in range(8):
        stream = rows
        for stage in draw.choices(STAGES, k=turn // 2 + 1):
            stream = stage(stream)
        items, data = list(stream), from_huggingface(stream, lengths=tmp_path / f"lengths-{turn}")
        assert len(data) == len(items)
        for start in draw.sample(range(len(items)), min(len(items), 5)):
            assert [data[position] for position in range(start, len(items))] == items[start:]


@pytest.mark.parametrize(
    ("reader", "text", "options"),
    [
        # The first two chunks have numbers, and the third has texts.
        (CsvDatasetReader, "a\n01\n02\n03\n04\n05\nx\n07\n", {"chunksize": 2}),
        (CsvDatasetReader, "1\n2\n3\n4\n5\n", {"chunksize": 2, "names": ["a"]}),
        (CsvDatasetReader, 'a\nb\nc\nd"\ne\nf\ng"\nh\n', {"chunksize": 2}),
        (CsvDatasetReader, "a\n1\n2\n3\n#\n4\n5\n6\n7\n", {"chunksize": 2, "comment": "#", "nrows": 6}),
        (TextDatasetReader, "a\nb\n\nc\n\nd\ne\n\nf\n\ng", {"chunksize": 4, "sample_by": "paragraph"}),
        (JsonDatasetReader, json.dumps([{"a": n} for n in range(9)], indent=1), {"chunksize": 20}),
    ],
)
def test_an_unusual_file_gives_its_own_items(tmp_path, reader, text, options):
    (path := tmp_path / "rows.txt").write_text(text)
    stream = reader(str(path), cache_dir=tmp_path / "cache", streaming=True, **options).read()
    data = from_huggingface(stream)
    assert [data[position] for position in reversed(range(len(data)))] == list(stream)[::-1]


def test_a_changed_file_or_stage_is_noticed(tmp_path):
    stream, lengths, path = stream_of("txt", tmp_path), tmp_path / "lengths", tmp_path / "rows.txt"
    data = from_huggingface(stream, lengths=lengths)
    with pytest.raises(instep.UsageError, match="other filters"):
        from_huggingface(stream.filter(bool), lengths=lengths)[100]
    path.write_bytes(b"new\n" + path.read_bytes())
    with pytest.raises(instep.UsageError, match=r"rows\.txt has changed"):
        data[100]


def test_lengths_that_an_earlier_version_kept_give_the_same_order(tmp_path):
    parts = [stream_of(kind, tmp_path) for kind in ("parquet", "json")]
    stream = datasets.concatenate_datasets(parts).map(numbered).filter(lambda row: row["n"] % 2 == 1)
    (tmp_path / "lengths").write_text(json.dumps([[CHUNK // 2] * (ROWS // CHUNK), [ROWS // 2]]))
    old, new = (from_huggingface(stream, lengths=it, global_batch=8) for it in (tmp_path / "lengths", None))
    items = list(stream)
    assert old.fingerprint == new.fingerprint
    assert list(old) == list(new) == [items[100 * shard + index] for shard, index in map(old.locate, range(ROWS))]


def test_a_stream_is_read_in_a_data_loaders_processes(tmp_path):
    data = from_huggingface(stream_of("json", tmp_path).map(numbered).with_format("torch"))
    batches = torch.utils.data.DataLoader(data, 10, num_workers=2)
    assert [n for batch in batches for n in batch["n"].tolist()] == list(range(ROWS))


def test_a_resumed_stream_of_json_files_reads_no_used_item_again(tmp_path):
    def note(row):
        read.append(row["n"])
        return row

    (shard := tmp_path / "0.json").write_text("".join(json.dumps({"n": n}) + "\n" for n in range(1000)))
    rows = JsonDatasetReader(str(shard), cache_dir=tmp_path / "cache", streaming=True).read()
    read = []
    assert from_huggingface(rows.map(note), lengths=[1000], shuffle=False)[900] == {"n": 900}
    assert sum(number < 900 for number in read) == 0


def json_stream(path, rows):
    paths = [path.with_suffix(f".{number}.jsonl") for number in range(len(rows))]
    for file, lines in zip(paths, rows, strict=True):
        file.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return JsonDatasetReader(list(map(str, paths)), cache_dir=path.parent / "cache", streaming=True).read()


def test_the_hints_for_a_map_that_drops_last_batches_work(tmp_path):
    rows = json_stream(tmp_path / "a", [[{"n": 1500 * file + n} for n in range(1500)] for file in range(4)])
    stream = rows.map(dict, batched=True, drop_last_batch=True)
    with pytest.raises(instep.UsageError, match=r"pass shards=1\. .* shards=4"):
        from_huggingface(stream)
    assert list(from_huggingface(stream, shards=1, shuffle=False)) == list(stream)
    assert len(from_huggingface(stream, shards=4)) == 4000


def test_the_hint_for_a_concatenation_that_loses_a_column_works(tmp_path):
    web = json_stream(tmp_path / "web", [[{"n": n, "url": "a"} for n in range(6)]])._resolve_features()
    chats = json_stream(tmp_path / "chats", [[{"n": n, "answer": "b"} for n in range(6)]])
    stream = datasets.concatenate_datasets([part.filter(lambda row: row["n"] % 2) for part in (web, chats)])
    items = list(from_huggingface(stream, shuffle=False))
    assert items == list(stream) and [item.get("answer") for item in items] == [None] * 3 + ["b"] * 3
