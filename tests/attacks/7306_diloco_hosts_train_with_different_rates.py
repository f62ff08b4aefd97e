"""A second host joins a DiLoCo job. In one case its program has another inner rate. In the other, the job began with
`start_step`, and the second host leaves that out, since "a job that exists ignores" it.

Right: that host is refused, or it takes each local step at the job's rate (D122, D73). The controls' hosts are alike.
"""

from harness import CONTROL, expect, main, need

PROGRAM = "p7306_diloco.py"


def compare(lab, jobs, others):
    lab.new_job("--store", lab.store)
    first = lab.host("first", program=PROGRAM, **jobs)
    need(lambda: len(lab.steps()) > 3, "some steps")
    second = lab.host("second", program=PROGRAM, **(jobs if CONTROL else others))
    need(lambda: second.ended() or len(lab.steps([second])) > 20, "the second host to train or to be refused")
    expect(not (CONTROL and second.ended()), f"the second host has ended: {second.complaints()[-1:]}")
    rates = {it["step"]: it["rate"] for it in lab.notes("receipts", [first])}
    pairs = [(rates[it["step"]], it["rate"]) for it in lab.notes("receipts", [second]) if it["step"] in rates]
    odd = [f"{one:.2g} and {other:.2g}" for one, other in pairs if one != other]
    expect(not odd, f"{len(odd)} committed steps averaged local steps of two rates, such as {odd[:1]}")


def another_rate(lab):
    compare(lab, {}, {"RATE": 0.1})


def no_start_step(lab):
    compare(lab, {"START_STEP": 150}, {})


main(another_rate, no_start_step)
