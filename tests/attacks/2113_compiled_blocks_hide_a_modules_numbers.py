"""A loop sets its model's temperature once, in step 5. The model's blocks are compiled one by one. The job takes ten
steps, and is then run again for ten more.

Today: the loop is not refused, and the restart silently trains with the first temperature. So would every joiner.

Right: the `UsageError` that the loop gets without compiled blocks (D74), or a restart that goes on as if it had never
stopped (D73).

Cause: `plain_model` in python/instep/torch/_plain.py copies the attributes of each module that holds a compiled one.
`Leftovers` watches the copy, which the loop never changes. Scenario 1316 had the same cause.

Control: the whole model is compiled.
"""

from lib_1301 import run

from harness import expect, main, need


def run_on(lab):
    for until in 10, 20:
        machine = run(lab, "p2113_temperature.py", UNTIL=until)
        if machine.poll() and "UsageError" in machine.log():
            return
    values = {it["step"]: it["temperature"] for it in lab.notes("steps")}
    need(lambda: 11 in values, "the second run's steps", 0)
    expect(values[11] == values[10], f"a restart set the temperature back from {values[10]} to {values[11]}")


main(run_on)
