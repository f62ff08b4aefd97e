"""Two workers sum finite float16 gradients, and from step 11 of 400 on the sum overflows, so each step is undone. If
the run fails, the same command is given again, as systemd does. There is no fault. Minus infinity in a gradient without
`grad/` has the same effect.

Today: all 390 steps use up their samples, and the leader says nothing. The first run fails only at its end. The second
is "finished", and exits with 0, with a model of 10 steps. If the sums fit again in the last 20 steps, so does the
first.

Right (D134, D21): after 128 such steps in a row the next is a `MismatchError`, and a loop whose last steps were skipped
raises.

Cause: the leader counts only steps for which a host names a source
(crates/protocol/src/coordinator/step/non_finite.rs). The others are only in each worker's `own_findings`
(crates/worker/src/process.rs), which is not saved, and which `note_history` clears at every load.

Control: the workers' own gradients are infinite.
"""

from harness import CONTROL, expect, main, need


def run_twice(lab, last):
    settings = {"program": "p2004_overflows.py", "VALUE": "inf" if CONTROL else 40_000, "LAST": last}
    for nth in (1, 2):
        machine = lab.alone("machine", "--min-workers", 2, workers=2, **settings)
        need(machine.ended, "the run to end", 100)
        for end in lab.notes("ends"):
            expect(
                end["outcome"] != "finished",
                f"run {nth} finished with code {machine.poll()}, but only {end['trained']} of 400 steps were trained",
            )


def to_the_end(lab):
    run_twice(lab, 400)


def nearly_to_the_end(lab):
    run_twice(lab, 380)


main(to_the_end, nearly_to_the_end)
