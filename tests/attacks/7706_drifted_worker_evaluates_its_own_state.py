"""One of three members drifts in the job's last step, as a flipped bit would make it, and all three then evaluate. In
the control it drifts in step 10, which is followed by an evaluation too.

Right: every worker gets the sums of the job's state, or an error. data.md says that a worker that has drifted gets the
others' sums, and two healthy members confirm each other here.
"""

from harness import CONTROL, expect, main, need

PROGRAM = "p7706_counter.py"


def scenario(lab):
    lab.new_job("--store", lab.store, "--min-workers", 3)
    hosts = [*lab.hosts(2, program=PROGRAM), lab.host("faulty", program=PROGRAM, FLIP=10 if CONTROL else 20)]
    need(lambda: all(host.ended() for host in hosts), "the job to end")
    need(lambda: lab.notes("flips"), "the drift", 0)
    wrong = [(it["host"], it["step"], it["weight"]) for it in lab.notes("means") if it["weight"] != it["step"]]
    expect(
        not wrong,
        f"evaluations have returned these wrong weights, by host and step: {wrong}. The outcomes are "
        f"{[it['outcome'] for it in lab.notes('ends')]}, and the exit codes {[host.poll() for host in hosts]}",
    )


main(scenario)
