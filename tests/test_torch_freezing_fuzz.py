"""Random programs that change `requires_grad`. Each is resumed once, and must end like a plain loop or be refused.

For a longer run, set INSTEP_FUZZ_SEEDS to a range such as 1000:1500.
"""

import os
import random
from dataclasses import dataclass

import pytest
import torch

import instep.torch
from in_process import Killed, run_here

EPOCHS, STEPS = 3, 6
SEEDS = range(*map(int, os.environ.get("INSTEP_FUZZ_SEEDS", "0:40").split(":")))


@dataclass
class Program:
    """Each flag is `None` where the program sets none."""

    before_join: bool | None
    after_join: bool | None
    before_epoch: list[bool | None]
    in_step: dict[int, bool | None]
    loops: str
    stop: int
    is_killed: bool
    refused_step: int

    @classmethod
    def drawn(cls, seed):
        draw = random.Random(seed)

        def flag(chance):
            return draw.choice([True, False]) if draw.random() < chance else None

        return cls(
            before_join=flag(0.3),
            after_join=flag(0.3),
            before_epoch=[flag(0.45) for _ in range(EPOCHS)],
            in_step={number: flag(0.12) for number in range(1, STEPS + 1)},
            loops=draw.choice(["all", "all", "remaining", "remaining", "break"]),
            stop=draw.randint(1, STEPS - 1),
            is_killed=draw.random() < 0.3,
            refused_step=draw.randint(1, 2 * STEPS),
        )


class Run:
    def __init__(self, program):
        torch.manual_seed(0)
        self.program, self.model = program, torch.nn.Linear(2, 2)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.5)
        self.set_flag(program.before_join)

    def set_flag(self, flag):
        if flag is not None:
            self.model.bias.requires_grad_(flag)

    def compute(self, number):
        self.set_flag(self.program.in_step[number])
        self.model(torch.ones(2) * number).sin().sum().backward()

    def plain(self):
        self.set_flag(self.program.after_join)
        for number in range(1, STEPS + 1):
            if number % 2:
                self.set_flag(self.program.before_epoch[number // 2])
            self.compute(number)
            self.optimizer.step()
            self.optimizer.zero_grad()
        return self.model.bias.tolist()

    def in_a_job(self, until=STEPS, killed_in=None):
        program, to_refuse = self.program, {self.program.refused_step}
        with instep.torch.join(self.model, self.optimizer, batch=1) as job:
            self.set_flag(program.after_join)
            for epoch in range(0 if program.loops == "all" else job.applied // 2, (until + 1) // 2):
                self.set_flag(program.before_epoch[epoch])
                end = min(until, 2 * epoch + 2)
                for step in job.steps(None if program.loops == "break" else end):
                    if step.number == killed_in:
                        raise Killed
                    self.compute(step.number)
                    if step.number in to_refuse:
                        to_refuse.clear()
                        step._step.abort()
                    if step.commit() and program.loops == "break" and step.number == end:
                        break
        return self.model.bias.tolist()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_program_is_exact_or_refused(cluster, seed):
    program = Program.drawn(seed)
    # A loop that ends by `break` would never end if the log were replayed past its last step.
    first = (
        {"killed_in": program.stop + 1} if program.is_killed and program.loops != "break" else {"until": program.stop}
    )
    try:
        run_here(cluster, Run(program).in_a_job, first)
        result = run_here(cluster, Run(program).in_a_job)
    except instep.UsageError as error:
        assert program.loops != "all" and "run the loop of every epoch" in str(error), program
    else:
        assert result == Run(program).plain(), program


@pytest.mark.parametrize("flag", [False, True])
def test_a_flag_that_is_set_after_join_and_reversed_in_a_step_survives_a_kill_in_that_loop(cluster, flag):
    in_step = dict.fromkeys(range(1, STEPS + 1)) | {1: not flag}
    program = Program(None, flag, [None] * EPOCHS, in_step, "all", stop=1, is_killed=True, refused_step=0)
    run_here(cluster, Run(program).in_a_job, {"killed_in": 2})
    assert run_here(cluster, Run(program).in_a_job) == Run(program).plain()
