"""Trains up to the step UNTIL on the data that DATA names. With START, it is a new job from that step's checkpoint."""

import instep
from instep.data import Shards, mix
from notes import note, setting


def numbered(name, shards, **options):
    def read(shard, start):
        return (f"{name} {index}" for index in range(16 * shard + start, 16 * shard + 16))

    return Shards([16] * shards, read, global_batch=16, **options)


data = {
    "pages": lambda: numbered("page", 40),
    "books": lambda: numbered("book", 50, begins_at=160),
    "books and files": lambda: mix(
        [numbered("book", 50, begins_at=160), numbered("file", 60)], {0: [1, 0], 320: [3, 1]}
    ),
    "books and pages": lambda: mix(
        [numbered("book", 50, begins_at=160), numbered("page", 40)], {0: [1, 0], 400: [1, 1]}
    ),
}[setting("DATA")]()

with instep.join({}, lambda update: None, global_batch=16, start_step=int(setting("START", "0"))) as job:
    for step in job.steps(until=int(setting("UNTIL"))):
        if hasattr(step, "use"):
            step.use(data)
        items = [data[position] for position in step.samples]
        if step.commit():
            note("items", step=step.number, items=items)
