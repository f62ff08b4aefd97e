"""After WARM_UP steps on data of its own, it trains on a mix of inputs and a like mix of their targets."""

import instep
from instep.data import from_tokens, mix
from notes import LAB, note, setting


def mixed(kind):
    return mix([from_tokens(str(LAB / f"{name} {kind}.npy"), 4) for name in ("web", "code")], [3, 1])


inputs, targets = mixed("inputs"), mixed("targets")
with instep.join({}, lambda update: None, global_batch=16) as job:
    for step in job.steps(until=int(setting("WARM_UP"))):
        step.commit()
    for step in job.steps(until=30):
        if hasattr(step, "use"):
            step.use(inputs, targets)
        pairs = [(int(inputs[position][0]), int(targets[position][0])) for position in step.samples]
        if step.commit():
            note("pairs", pairs=pairs)
