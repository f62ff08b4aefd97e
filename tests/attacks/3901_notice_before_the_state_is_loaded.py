"""A Trainer's host gets a notice while its worker still waits for the job's state, here for `--min-workers`.

Today: the worker fails with "scheduler/optimizer/zero_grad was changed outside commit() or advance()". The host exits
with 3, which says that the program is wrong and must not be restarted, and asks for `--mended`.

Right: a preempted worker exits with 0 inside `train` (D193), and a sound program gets no error (D24).

Cause: `Wrapper` in torch/_wrappers.py sets `zero_grad` on Accelerate's optimizer after the guard has noted that
object's attributes through the scheduler. Only a load of the state makes the guard note them again.

Control: the job needs one worker, which has trained when the notice comes.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def run(lab):
    host = lab.alone("host", "--min-workers", 1 if CONTROL else 2, program="p3901_small_bert.py", STEPS=10**6)
    sign = "grad_norm" if CONTROL else "for the job's state"
    need(lambda: sign in host.log(), "the worker to join", 280)
    host.terminate()
    need(host.ended, "the host to leave", 120)
    expect(host.poll() == 0, f"a preempted host exits with {host.poll()}: {errors_of(host)[:1]}")


main(run)
