"""Four hosts train with `global_batch=`. The data server is down for 75 s, so every read times out, after 4 to 5 s by
the host, and the loop calls `step.abort()`.

Today: `instep status` names some sound samples, and advises to leave them out of the loss. After 60 s every worker
fails with a `UsageError` that says that the job can't consume those. 0.2.0 blamed no sample.

Right: only samples that fail while others do not are named (D133, D47), as journal/giving-a-step-up.md has it.

Cause: `FailingSamples::count_failure` in crates/protocol/src/coordinator/step/failing_samples.rs takes samples that are
no suspects for readable ones. But only the first abort of each attempt is counted, and nobody has read the others.

Control: `batch=`.
"""

from harness import CONTROL, expect, main, need, until


def outage(lab):
    lab.new_job("--store", lab.store, "--min-workers", 1)
    settings = {"program": "p2401_outage.py", "OUTAGE": 75, "SIZE": "batch" if CONTROL else "global_batch"}
    for number in range(4):
        lab.host(f"h{number}", READ_TIMEOUT=4 + 0.3 * number, **settings)
        need(lambda count=number + 1: any(it["members"] == count for it in lab.notes("steps")), "the host to join")
    need(lambda: sum(it["members"] == 4 for it in lab.notes("steps")) > 40, "ten steps of all")
    (lab.folder / "down").touch()

    def blames():
        return [it["text"].splitlines()[0] for it in lab.notes("errors") if "can't consume" in it["text"]]

    until(blames, 80)
    expect(not blames(), f"an outage was blamed on sound samples: {blames()[:1]}")


main(outage)
