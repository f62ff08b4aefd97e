"""Makes a set for each of the lab's Parquet files, with the job's sizes and the usual limit on open files.

MIXED  whether it mixes them. Otherwise it takes a pass over each in turn.
"""

import resource

import instep
from instep.data import from_parquet, mix
from notes import LAB, note, setting

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
sets = [from_parquet(path, global_batch=64, seed=seed) for seed, path in enumerate(sorted(LAB.glob("*.parquet")))]
with instep.join({}, lambda update: None, global_batch=64, on_commit=lambda it: note("receipts", step=it.step)) as job:
    end = 0
    for data in [mix(sets)] if setting("MIXED") else sets:
        end += len(data)
        for step in job.steps(until=end // 64):
            rows = [data[position] for position in step.samples]
            step.advance()
