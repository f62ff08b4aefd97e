"""A stream of four files with 1,500 rows each has `map(batched=True, drop_last_batch=True)`, which drops none of its
rows.

Right: a pass has all but 1% of the stream's items (D186, D306), or the stream is refused. The control keeps last
batches.
"""

import json

from harness import CONTROL, expect, main
from lib_1401 import is_refused


def run(lab):
    for file in range(4):
        lines = (json.dumps({"n": 1500 * file + row}) + "\n" for row in range(1500))
        (lab.folder / f"{file}.jsonl").write_text("".join(lines))
    if not is_refused(lab.alone("job", program="p7310_whole_batches.py", DROP=int(not CONTROL))):
        (end,) = lab.notes("ends")
        expect(
            end["trained"] >= 0.99 * end["items"], f"a pass has {end['trained']} of the stream's {end['items']} items"
        )


main(run)
