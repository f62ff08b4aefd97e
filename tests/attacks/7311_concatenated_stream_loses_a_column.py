"""A filtered Parquet stream and a mapped stream of JSON lines are concatenated and filtered. Only the second has
`answer`.

Right: the job's items have the values of the stream's own (D186), or it is refused. In the control, both have that
column.
"""

import json

import pyarrow
from pyarrow import parquet

from harness import CONTROL, expect, main
from lib_1401 import is_refused


def run(lab):
    parquet.write_table(
        pyarrow.table({"n": range(20), "answer" if CONTROL else "url": ["a"] * 20}), lab.folder / "web.parquet"
    )
    (lab.folder / "chats.jsonl").write_text("".join(json.dumps({"n": n, "answer": "b"}) + "\n" for n in range(20)))
    if not is_refused(lab.alone("job", program="p7311_joined_streams.py")):
        (end,) = lab.notes("ends")
        trained, own = (sum(it.get("answer") == "b" for it in end[name]) for name in ("trained", "own"))
        expect(trained == own, f"the stream has {own} items with an answer, and the job's pass has {trained}")


main(run)
