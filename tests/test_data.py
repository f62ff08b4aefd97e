"""`instep.data`: each item once in a pass, sequential reads, and no memory for each item."""

import json
import os
import random
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

import instep
from harness import log
from in_process import run_here
from instep.data import Shards, from_huggingface, from_parquet, from_tokens
from through_faults import meet_faults, run_through_faults

LENGTHS = 50, 7, 90, 33, 41
FAULTS = 3, 6, 16


class Source:
    def __init__(self, lengths):
        self.lengths, self.opened, self.items = lengths, 0, []

    def __call__(self, shard, start):
        self.opened += 1
        for index in range(start, self.lengths[shard]):
            self.items.append((shard, index))
            yield shard, index


def test_every_pass_has_each_item_once_whatever_the_order_of_access():
    draw = random.Random(0)
    for _ in range(200):
        lengths, micro_batch = [draw.randrange(20) for _ in range(draw.randrange(6))] + [1], draw.randint(1, 4)
        options = {"global_batch": micro_batch * draw.randint(1, 9), "micro_batch": micro_batch}
        data = Shards(lengths, Source(lengths), window=draw.randint(1, 5), shuffle=draw.random() < 0.8, **options)
        positions = draw.sample(range(3 * len(data)), 3 * len(data))
        items = {position: data[position] for position in positions}
        assert all(item == data.locate(position) for position, item in items.items())
        for lap in range(3):
            found = sorted(items[lap * len(data) + each] for each in range(len(data)))
            assert found == [(shard, index) for shard, length in enumerate(lengths) for index in range(length)]


def test_passes_and_seeds_have_orders_of_their_own():
    first, second = (Shards([1] * 50, Source([1] * 50), seed=seed) for seed in (0, 1))
    assert list(first) != [first[50 + each] for each in range(50)] and list(first) != list(second)


def test_a_worker_that_resumes_in_a_huge_corpus_reads_only_its_own_items_and_in_sequence():
    source = Source([10**6] * 1000)
    tracemalloc.start()
    data = Shards(source.lengths, source, global_batch=64, micro_batch=4)
    items = [data[64 * step + column] for step in range(10**7, 10**7 + 100) for column in range(8, 16)]
    _, most_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert (source.items, source.opened) == (items, 2)
    assert most_bytes < 10**7


@pytest.mark.parametrize(("actual", "word"), [(4, "fewer"), (6, "more")])
def test_a_shard_of_another_length_is_an_error(actual, word):
    with pytest.raises(instep.UsageError, match=f"shard 0 has {word} items than its length of 5"):
        list(Shards([5], Source([actual])))


def write_files(folder):
    """Item n is the number n, or four tokens from 4 n on."""
    for shard, numbers in enumerate(np.split(np.arange(sum(LENGTHS)), np.cumsum(LENGTHS)[:-1])):
        (folder / f"{shard}.json").write_text("".join(json.dumps({"n": int(each)}) + "\n" for each in numbers))
        np.arange(4 * numbers[0], 4 * numbers[-1] + 6, dtype=np.uint16).tofile(folder / f"{shard}.bin")


def count_items(kind, chunk_bytes):
    folder, options = Path(os.environ["HARNESS_DIR"]), {"global_batch": 12, "micro_batch": 2}
    if kind == "tokens":
        data = from_tokens(folder.glob("*.bin"), 4, dtype="uint16", **options)
    else:
        import datasets

        files = sorted(map(str, folder.glob("?.json")))
        stream = datasets.load_dataset("json", data_files=files, split="train", streaming=True, chunksize=chunk_bytes)
        data = from_huggingface(stream.map(lambda row: {0: 4 * row["n"]}), lengths=folder / "lengths", **options)
    state = {"uses": np.zeros(len(data), np.int64), "weight": np.zeros(1)}

    def apply(update):
        state["uses"] += update["uses"]
        state["weight"] -= update["gradient"] / 100

    log("joining")
    with instep.join(state, apply, samples=2 * len(data), **options) as job:
        for step in job.steps():
            meet_faults(step.number, FAULTS, job.excuse)
            numbers = np.array([data[position][0] // 4 for position in step.samples], np.int64)
            step.submit("uses", np.bincount(numbers, minlength=len(data)), "sum")
            step.submit("gradient", (state["weight"] - numbers).sum(keepdims=True), "sum")
            step.advance()
    plain, numbers = 0.0, np.array([data[position][0] // 4 for position in range(2 * len(data))])
    for start in range(0, len(numbers), 12):
        plain -= (plain - numbers[start : start + 12]).sum() / 100
    log("end", uses=state["uses"].tolist(), weight=state["weight"].item(), plain=plain)


@pytest.mark.timeout(900)
@pytest.mark.parametrize(("kind", "chunk_bytes"), [("tokens", None), ("stream", 10 << 20), ("stream", 64)])
def test_two_passes_through_faults_use_each_item_twice(cluster, kind, chunk_bytes):
    cluster.env |= {"HF_HUB_OFFLINE": "1", "HF_HOME": str(cluster.dir / "cache")}
    write_files(cluster.dir)
    run_through_faults(cluster, count_items, {"kind": kind, "chunk_bytes": chunk_bytes}, FAULTS)
    assert [event.uses for event in cluster.events("end")] == [[2] * sum(LENGTHS)] * 2
    assert all(event.weight == pytest.approx(event.plain, rel=1e-12) for event in cluster.events("end"))


def test_parquet_files_and_data_sets_with_a_length(tmp_path):
    import datasets
    from pyarrow import parquet, table

    parquet.write_table(table({"n": range(200)}), tmp_path / "rows", row_group_size=30)
    sources = {from_parquet: tmp_path / "rows", from_huggingface: datasets.Dataset.from_dict({"n": range(200)})}
    for make, source in sources.items():
        assert sorted(row["n"] for row in make(source, global_batch=6, window=8)) == list(range(200))


@pytest.mark.parametrize(
    ("shard", "stray"), [("0.bin", "README.md"), ("0.bin", "0.idx"), ("0.ds", "0.ds.index"), ("part.0", "LICENSE")]
)
def test_a_stray_file_is_not_read_as_tokens(tmp_path, shard, stray):
    for name in shard, shard.replace("0", "1"), stray:
        (tmp_path / name).write_bytes(bytes(8))
    for files in tmp_path / "*", tmp_path / "**", list(tmp_path.iterdir()):
        with pytest.raises(instep.UsageError, match="may be no file of tokens"):
            from_tokens(files, 4, dtype="uint16")
        assert len(from_tokens(files, 4, dtype="uint16", as_is=True)) == 3
    assert len(from_tokens(tmp_path / shard.replace("0", "[0-9]"), 4, dtype="uint16")) == 2


def test_a_pattern_for_any_ending_takes_only_files_that_say_what_they_are(tmp_path):
    np.save(tmp_path / "a.npy", np.arange(4))
    (tmp_path / "b.bin").write_bytes(bytes(8))
    (tmp_path / "_SUCCESS").touch()
    assert len(from_tokens(tmp_path / "*", 4, dtype="uint16")) == 2
    (tmp_path / "bare").mkdir()
    for name in "README", "shard-0":
        (tmp_path / "bare" / name).write_bytes(bytes(8))
    with pytest.raises(instep.UsageError, match="README may be no file of tokens"):
        from_tokens(tmp_path / "bare/*", 4, dtype="uint16")


def test_files_are_read_as_what_they_are_or_refused_by_name(tmp_path):
    from pyarrow import parquet, table

    with open(tmp_path / "array.bin", "wb") as file:
        np.save(file, np.arange(4))
    (tmp_path / "empty.bin").touch()
    assert [row.tolist() for row in from_tokens(tmp_path.iterdir(), 4, dtype="uint16")] == [[0, 1, 2, 3]]
    for name, size in ("packed.bin.GZ", 8), ("cut.bin", 9):
        (tmp_path / name).write_bytes(bytes(size))
        with pytest.raises(instep.UsageError, match=name):
            from_tokens(tmp_path / name, 4, dtype="uint16")
    parquet.write_table(table({"n": [1]}), tmp_path / "rows")
    with pytest.raises(instep.UsageError, match="no column 'm'"):
        from_parquet(tmp_path / "rows", columns=["m"])


def test_a_stream_gives_its_own_items_or_is_refused():
    import datasets

    whole, other = (datasets.Dataset.from_dict({"n": range(n, n + 40)}).to_iterable_dataset(4) for n in (0, 100))
    single = datasets.Dataset.from_dict({"n": range(40)}).to_iterable_dataset()
    joined = datasets.concatenate_datasets([whole, other])
    for stream in whole.filter(lambda row: row["n"] % 3), joined, whole.repeat(2), single.skip(7):
        assert sorted(row["n"] for row in from_huggingface(stream)) == sorted(row["n"] for row in stream)
    by_index = whole.filter(lambda _, index: index >= 7, with_indices=True)
    for stream in whole.skip(7).map(dict), whole.take(7), datasets.interleave_datasets([whole, other]), by_index:
        with pytest.raises(instep.UsageError, match="gives other items"):
            from_huggingface(stream)
    with pytest.raises(instep.UsageError, match="random order"):
        from_huggingface(single.shuffle())


def test_a_resumed_stream_of_parquet_files_reads_only_its_present_row_group(tmp_path):
    from datasets.io.parquet import ParquetDatasetReader
    from pyarrow import parquet, table

    def is_kept(row):
        read.append(row["n"])
        return row["n"] % 3 and not 20 <= row["n"] < 30

    for start in 0, 100:
        parquet.write_table(table({"n": range(start, start + 100)}), tmp_path / f"{start}.parquet", row_group_size=10)
    files = sorted(map(str, tmp_path.iterdir()))
    rows = ParquetDatasetReader(files, cache_dir=tmp_path / "cache", streaming=True).read()
    read, stream = [], rows.filter(is_kept)
    items = list(stream)
    assert list(from_huggingface(stream, lengths=tmp_path / "lengths", shuffle=False)) == items
    for position, item in enumerate(items):
        read.clear()
        assert from_huggingface(stream, lengths=tmp_path / "lengths", shuffle=False)[position] == item
        assert {number // 10 for number in read} == {item["n"] // 10}
    # A batch spans row groups, so these items come only from a file that is read from its beginning.
    packed = rows.map(lambda batch: {"n": [sum(batch["n"])]}, batched=True, batch_size=7)
    assert from_huggingface(packed, shuffle=False)[20] == {"n": sum(range(135, 142))}


def load_batches(folder, seed, until):
    import torch

    import instep.torch

    data, model = (
        from_tokens(folder.glob("*.bin"), 4, dtype="uint16", global_batch=17, seed=seed),
        torch.nn.Linear(1, 1),
    )
    firsts = []
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), global_batch=17) as job:
        sampler = data.sampler(job)
        for step, batch in sampler.steps(torch.utils.data.DataLoader(data, batch_sampler=sampler), until):
            firsts += batch[:, 0].tolist()
            step.advance()
    return firsts


def test_a_data_loader_resumes_and_another_order_is_refused(cluster):
    write_files(cluster.dir)
    firsts = run_here(cluster, lambda: load_batches(cluster.dir, 0, 5))
    with pytest.raises(instep.StateMismatch, match="trained twice"):
        run_here(cluster, lambda: load_batches(cluster.dir, 1, 13))
    firsts += run_here(cluster, lambda: load_batches(cluster.dir, 0, 13))
    assert sorted(firsts) == list(range(0, 4 * sum(LENGTHS), 4))
