"""Open bugs. Each test asserts the right behavior, and is expected to fail."""

import json
import threading
import time

import numpy as np
import pytest

import instep
from harness import log, wait_until
from instep.data import from_huggingface


def hang_in_step_9(step_bytes=8):
    """The state is as large as ten steps, so that all steps stay in the log. A replay is slower than the disk."""
    state = {"ballast": np.ones(10 * step_bytes, np.uint8)}

    def apply(update):
        if update.replayed:
            time.sleep(0.5)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            if step.number == 9:
                log("hangs")
                threading.Event().wait()
            step.submit("gradient", np.ones(step_bytes // 4, np.float32))
            step.commit()


@pytest.mark.xfail(reason="see journal/bugs/hung-member-outstays-a-notice.md", raises=AssertionError)
def test_a_hung_member_does_not_keep_its_host_beyond_25_seconds_of_a_notice(cluster):
    cluster.coordinator(store=cluster.store())
    host = cluster.host(hang_in_step_9)
    cluster.wait_events("hangs")
    host.terminate()
    wait_until(lambda: not host.running, "the host to leave", timeout=25)
    assert host.wait() == 0 and cluster.status()["committed"] == 8


@pytest.mark.xfail(reason="see journal/bugs/json-stream-is-read-again.md", raises=AssertionError)
def test_a_resumed_stream_of_json_files_reads_no_used_item_again(tmp_path):
    from datasets.io.json import JsonDatasetReader

    def note(row):
        read.append(row["n"])
        return row

    (shard := tmp_path / "0.json").write_text("".join(json.dumps({"n": n}) + "\n" for n in range(1000)))
    rows = JsonDatasetReader(str(shard), cache_dir=tmp_path / "cache", streaming=True).read()
    read = []
    assert from_huggingface(rows.map(note), lengths=[1000], shuffle=False)[900] == {"n": 900}
    assert sum(number < 900 for number in read) == 0
