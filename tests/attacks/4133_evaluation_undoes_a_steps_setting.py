"""Under DiLoCo, each step sets a number of the model's extra state, by a method that passes it on to a layer. Every
third step then calls `job.evaluate`, before its forward pass. There is no fault.

Today: those steps train with the layer's first value, and nothing warns. Under 0.2.0 they have what the step has set.

Right: the forward pass sees what the step has set, or the call is refused (B9, D126).

Cause: `LocalTraining.as_the_job` in torch/_local_training.py saves and loads the model within `hidden`, so
`set_extra_state` gets the job's number. Only the module's own attribute is then given the loop's value again.

Control: the step sets the layer's number alone, which the extra state leaves out, as the refusal's hint says.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def train(lab):
    if not is_refused(lab.alone("job", program="p4133_slope.py", UNSAVED=int(CONTROL))):
        wrong = [each["step"] for each in lab.notes("slopes") if each["used"] != 1 / each["step"]]
        expect(not wrong, f"steps {wrong} have used another slope than they had set")


main(train)
