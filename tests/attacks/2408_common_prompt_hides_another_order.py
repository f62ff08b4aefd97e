"""Two hosts load the same four files, in the orders in which their disks list them, as in 1806. The rows are tokenized
chats that begin with one system prompt of 40 tokens, and are padded to 64. There is no fault.

Today: both are admitted, and the job exits with 0 and no warning. Many rows are trained twice, and others never.

Right: each row once, or the worker with the other order is refused (D77, D116, docs/data.md).

Cause: `_portable` in python/instep/data/_content.py looks only at a list's length and its first 32 elements, which are
the same in every row. Padding on the left does the same.

Control: the prompt has 8 tokens, and the order is refused.
"""

import json

from harness import CONTROL, expect, main, need

PROMPT = [1] * (8 if CONTROL else 40)


def chats(lab):
    files = [lab.folder / f"part-{number}.jsonl" for number in range(4)]
    for number, file in enumerate(files):
        rows = ([*PROMPT, 100 + 40 * number + row] + [0] * (63 - len(PROMPT)) for row in range(40))
        file.write_text("".join(json.dumps({"id": tokens}) + "\n" for tokens in rows))
    lab.new_job("--min-workers", 2)
    settings = {"program": "p1806_files.py", "FORMAT": "json", "STREAMING": 0}
    hosts = [
        lab.host(name, "--restarts", 0, FILES=",".join(map(str, listed)), **settings)
        for name, listed in (("h0", files), ("h1", files[::-1]))
    ]
    need(lambda: any(host.ended() for host in hosts), "a host to end", 200)
    if any("Mismatch" in host.log() for host in hosts):
        return
    need(lambda: all(host.poll() == 0 for host in hosts), "the job to finish")
    never = 160 - len({tuple(item) for step in lab.notes("items") for item in step["items"]})
    expect(not never, f"exit code 0, but {never} of 160 rows were never trained")


main(chats)
