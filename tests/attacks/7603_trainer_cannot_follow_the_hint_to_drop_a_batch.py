"""Under Lightning, `on_after_backward` calls `zero_grad` if the gradient's norm is too large, as 0.3.0 allowed.

Today: it is refused at the first spike. The hint says to leave `backward` out, which gives the norm, or to pass
`local_edits=True`, which no trainer takes.

Right: the job finishes, at the latest with the hint's argument (D127). Control: no batch is dropped.
"""

from harness import CONTROL, expect, main, need


def run(lab, **settings):
    machine = lab.alone("job", "--restarts", 0, program="p7603_spikes.py", TRIGGER=not CONTROL, **settings)
    need(machine.ended, "the run to end", 120)
    return machine


def scenario(lab):
    machine = run(lab)
    if machine.returncode and "local_edits=True" in machine.log():
        machine = run(lab, FOLLOWS_HINT=1)
    errors = [line for line in machine.log().splitlines() if "Error: " in line]
    expect(not machine.returncode, f"the hint can't be followed: {errors[-1:]}")


main(scenario)
