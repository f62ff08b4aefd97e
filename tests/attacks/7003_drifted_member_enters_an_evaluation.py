"""One member's `apply` goes wrong once, as a flipped bit would make it, and the job then evaluates.

In one case, three members evaluate right after that step. In the other, 21 members do so two steps later.

Right: the sums that any healthy worker gets are those of the job's state. Here that means an error of 0 over 120 items.
The control has no drift.
"""

from harness import CONTROL, expect, main, need

PROGRAM, EVERY = "p7001_counter.py", 10


def drift(lab, others, steps_before, width):
    lab.new_job("--store", lab.store)
    settings = {"program": PROGRAM, "EVALUATE": EVERY, "WIDTH": width}
    hosts = [*lab.hosts(2, workers=others // 2, **settings), lab.host("faulty", **settings)]
    need(lambda: len(lab.status().get("members", [])) == others + 1, "all to join")
    for flips in 1, 2:
        since = lab.newest()
        need(
            lambda since=since: any(it["step"] > since + EVERY for it in lab.notes("sums", hosts[-1:])), "an evaluation"
        )
        step = (lab.newest() // EVERY + 3) * EVERY - steps_before
        if not CONTROL:
            (lab.folder / "flip").write_text(str(step))
            (lab.folder / "flip").rename(lab.folder / "flip.faulty")
            need(lambda flips=flips: len(lab.notes("flips")) == flips, "the drift")
        need(lambda step=step: lab.newest() > step + 4 * EVERY, "four more evaluations")
        wrong = [it for it in lab.notes("sums", hosts[:-1]) if (it["items"], it["error"]) != (120, 0)]
        expect(
            not wrong,
            f"one member drifted in step {step}, and healthy workers got {len(wrong)} wrong sums after the steps "
            f"{sorted({it['step'] for it in wrong})}, such as an error of {wrong and wrong[0]['error']} for 0",
        )
        evaluated = {it["step"] for it in lab.notes("sums", hosts[:-1])}
        expect(step + steps_before in evaluated, f"no healthy worker got sums after step {step + steps_before}")


def right_after_the_step(lab):
    drift(lab, 2, 0, 4)


def two_steps_later(lab):
    drift(lab, 20, 2, 2_000_000)


main(right_after_the_step, two_steps_later)
