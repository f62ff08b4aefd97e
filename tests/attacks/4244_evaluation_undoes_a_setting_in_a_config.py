"""Under DiLoCo, each step sets a number of the model's extra state, by a method that passes it on to a layer's config
object, or into a tuple of the layer. Every third step then calls `job.evaluate`. There is no fault.

Today: those steps train with the first value, and nothing warns. Under 0.2.0 they have what the step has set.

Right: the forward pass sees what the step has set, or the call is refused (B9, D126).

Cause: the fix of 4133, in `LocalTraining.as_the_job`, puts back only the scalars that are attributes of a module.

Control: the step sets the layer's number alone, which the extra state leaves out, as the refusal's hint says.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def train(lab):
    wrong = {}
    for form in "config", "tuple":
        if not is_refused(job := lab.alone(form, program="p4244_settings.py", FORM=form, UNSAVED=int(CONTROL))):
            wrong[form] = [each["step"] for each in lab.notes("slopes", [job]) if each["used"] != 1 / each["step"]]
    expect(not any(wrong.values()), f"these steps have used another slope than they had set: {wrong}")


main(train)
