"""A Lightning job has only `instep.torch.AdamW` and `gradient_clip_val`, and `on_before_optimizer_step` logs the norm.
Its host is killed, and the next has other vector instructions, which `ATEN_CPU_CAPABILITY` stands in for.

Right: the job goes on from its log there (D240, D274). The control logs no norm.
"""

import torch

from harness import CONTROL, NotSetUp, expect, kill, main, need

SETTINGS = {"program": "p7313_clips.py", "LOGS": int(not CONTROL)}


def run(lab):
    if torch.backends.cpu.get_cpu_capability() == "DEFAULT":
        raise NotSetUp("this processor has only one kind of kernels")
    lab.new_job("--store", lab.store)
    first = lab.host("first", **SETTINGS)
    need(lambda: lab.newest() > 20, "some steps", 120)
    kill(first)
    committed = lab.newest()
    second = lab.host("second", ATEN_CPU_CAPABILITY="default", **SETTINGS)
    need(lambda: second.ended() or lab.newest() > committed + 20, "the second host to train or to fail", 120)
    expect(not second.ended(), f"{committed} steps were committed, and then: {lab.status().get('waiting_for')}")


main(run)
