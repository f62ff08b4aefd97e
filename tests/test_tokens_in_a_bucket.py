"""`from_tokens` on a real S3 server, against the same files on a disk."""

import os
import pickle
import socket

import numpy as np
import pyarrow
import pytest
import torch
from pyarrow import parquet

import instep
from harness import wait_until
from instep.data import from_tokens

LENGTH = 700
SIZES = {"global_batch": 8, "micro_batch": 2}
NAMES = ["a/0.npy", "a/10.npy", "a/2 ü+&.npy", "a-b/1.npy", "a/deep/3.npy", "a/.hidden.npy", "a/empty.npy"]


@pytest.fixture
def folder(cluster, monkeypatch):
    """The bucket's own folder."""
    cluster.s3()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name in "AWS_ENDPOINT", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, cluster.env[name])
    monkeypatch.setattr(instep.data._files, "_buckets", {})
    host, port = cluster.env["AWS_ENDPOINT"].removeprefix("http://").split(":")
    wait_until(lambda: is_listening(host, int(port)), "the S3 server listens")
    folder, random = cluster.dir / "s3/bucket", np.random.default_rng(0)
    for name in NAMES:
        (folder / name).parent.mkdir(exist_ok=True)
        np.save(folder / name, random.integers(50_000, size=0 if "empty" in name else 90 * LENGTH + 3, dtype=np.uint16))
    return folder


def is_listening(host, port):
    with socket.socket() as client:
        return client.connect_ex((host, port)) == 0


def rows_of(paths):
    return np.concatenate([np.load(path)[: 90 * LENGTH].reshape(-1, LENGTH) for path in sorted(paths)])


@pytest.mark.parametrize(
    ("pattern", "files"), [("a/*.npy", 3), ("*/1*.npy", 2), ("**/*.npy", 5), ("a/**", 4), ("a/[01].npy", 1)]
)
def test_a_pattern_gives_the_data_set_of_the_same_files_on_a_disk(folder, pattern, files):
    remote, local = (from_tokens(f"{place}/{pattern}", LENGTH, **SIZES) for place in ("s3://bucket", folder))
    assert (len(remote), remote.content, remote.fingerprint) == (90 * files, local.content, local.fingerprint)
    assert np.array_equal(list(remote), list(local))


def test_a_file_that_a_pattern_matches_in_several_ways_counts_once(folder):
    assert len(from_tokens(f"{folder}/**/**/*.npy", LENGTH)) == len(from_tokens("s3://bucket/**/*.npy", LENGTH))


def test_a_pattern_that_finds_a_readme_is_refused(folder):
    (folder / "a/README").write_text("Some tokens.")
    with pytest.raises(instep.UsageError, match="s3://bucket/a/README may be no file of tokens"):
        from_tokens("s3://bucket/a/*", LENGTH, dtype="uint16")


def test_a_pattern_leaves_out_no_link_whose_file_is_missing(tmp_path):
    np.save(tmp_path / "0.npy", np.arange(LENGTH))
    (tmp_path / "1.npy").symlink_to(tmp_path / "missing")
    with pytest.raises(FileNotFoundError, match=r"1\.npy"):
        from_tokens(tmp_path / "*.npy", LENGTH)


def test_a_list_of_urls_has_each_files_rows_in_the_order_of_the_paths(folder):
    data = from_tokens([f"s3://bucket/{name}" for name in NAMES], LENGTH, shuffle=False)
    assert np.array_equal(list(data), rows_of(folder / name for name in NAMES))


def test_a_folder_of_more_files_than_one_page_lists(folder):
    (folder / "many").mkdir()
    for number in range(1100):
        np.full(4, number, np.uint16).tofile(folder / f"many/{number:04}.bin")
    data = from_tokens("s3://bucket/many/*.bin", 4, dtype="uint16", shuffle=False)
    assert len(data) == 1100
    assert [data[at][0] for at in (0, 999, 1000, 1099)] == [0, 999, 1000, 1099]


def test_forked_loaders_and_pickled_copies_read_beside_their_parent(folder):
    data = from_tokens("s3://bucket/a/*.npy", LENGTH, **SIZES)
    expected = np.stack(list(data))
    loader = torch.utils.data.DataLoader(data, batch_size=10, num_workers=2, multiprocessing_context="fork")
    for number, batch in enumerate(loader):
        assert np.array_equal(batch, expected[10 * number : 10 * number + 10])
        assert np.array_equal(data[269 - number], expected[269 - number])
    assert np.array_equal(list(pickle.loads(pickle.dumps(data))), expected)


def test_mistakes_are_named_without_the_urls_keys(folder):
    with pytest.raises(instep.UsageError, match=r"no file matches s3://bucket/a/\*\.bin\n"):
        from_tokens("s3://bucket/a/*.bin?aws_secret_access_key=secret", LENGTH)
    with pytest.raises(instep.UsageError, match="no file matches s3://bucket/a\n"):
        from_tokens("s3://bucket/a", LENGTH)
    with pytest.raises(OSError, match="NoSuchBucket"):
        from_tokens("s3://other/*.npy", LENGTH)
    with pytest.raises(OSError, match="403") as refused:
        from_tokens("s3://bucket/a/*.npy?aws_secret_access_key=mistyped", LENGTH)
    assert "mistyped" not in str(refused.value)
    with pytest.raises(instep.UsageError, match="is wrong"):
        from_tokens("ftp://bucket/*.npy", LENGTH)


def swap(first, second):
    """They keep their size, and get one time, as two files have that were written in one tick of the clock."""
    contents, status = (first.read_bytes(), second.read_bytes()), first.stat()
    for path, data in zip((second, first), contents, strict=True):
        path.write_bytes(data)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("where", ["bucket", "disk", "fortran"])
def test_a_file_that_is_written_again_gives_no_rows(folder, where):
    paths = folder / "a/0.npy", folder / "a/10.npy"
    if where == "fortran":
        for path in paths:
            np.save(path, np.asfortranarray(rows_of([path])))
    data = from_tokens("s3://bucket/a/0.npy" if where == "bucket" else paths[0], LENGTH, shuffle=False)
    assert (data[0] == np.load(paths[0]).ravel()[:LENGTH]).all()
    swap(*paths)
    with pytest.raises(instep.UsageError, match=r"0\.npy has been written again"):
        data[80]
    swap(*paths)
    assert (data[80] == np.load(paths[0]).ravel()[80 * LENGTH : 81 * LENGTH]).all()


def test_nor_does_a_parquet_file(tmp_path):
    paths = tmp_path / "0.parquet", tmp_path / "1.parquet"
    for first, path in zip((0, 100), paths, strict=True):
        parquet.write_table(pyarrow.table({"n": range(first, first + 100)}), path, row_group_size=50)
    data = instep.data.from_parquet(paths[0], shuffle=False)
    assert data[0] == {"n": 0}
    swap(*paths)
    with pytest.raises(instep.UsageError, match=r"0\.parquet has (been written again|become shorter)"):
        data[60]


def test_a_file_that_is_cut_short_gives_no_rows(folder):
    data = from_tokens("s3://bucket/a/0.npy", LENGTH, shuffle=False)
    os.truncate(folder / "a/0.npy", 1000)
    with pytest.raises((instep.UsageError, OSError), match=r"shorter|416"):
        data[0]
    with pytest.raises(instep.UsageError, match="ends before its array does"):
        from_tokens("s3://bucket/a/0.npy", LENGTH)
