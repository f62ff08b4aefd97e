"""The stand-in as a PyTorch program: one parameter for each tensor, real backward passes, and AdamW.

Autograd is handed the recipe's gradients, so that the checker knows their mean. Making those, the optimizer and the
digests count as compute. All else is charged to the runtime: autograd's engine, the adapter's hooks, and its checks.
"""

import dataclasses
import gc
import time
import zlib
from typing import Any

import torch

import instep.torch

from .._arrays.tensors import to_torch
from ..torch._program.wire import GRADIENT
from .history import Record, Writer, ranges
from .pace import Clock, Control, Schedule
from .plan import Plan
from .recipe import Gradient, gradient, mix
from .state import State


def train(plan: Plan) -> None:
    history = Writer(plan.history, plan.born_us)
    try:
        Trainer(plan, history).run()
    except Exception as error:
        history.write(Record.ENDED, True, str(error))
        raise


class ModelState(State):
    """Its digest covers the weights, which stand in the place of the body."""

    def __init__(self, plan: Plan, history: Writer, parameters: list[torch.nn.Parameter]) -> None:
        tensors = [tensor._replace(name=f"{GRADIENT}{index}") for index, tensor in enumerate(plan.tensors)]
        super().__init__(dataclasses.replace(plan, tensors=tensors, state_bytes=0), history)
        self._parameters = parameters
        self._optimizer_began = 0.0

    def note_optimizer(self, *_: object) -> None:
        self._optimizer_began = time.monotonic()

    def apply(self, update: instep.Update) -> None:
        super().apply(update)
        self._in_apply_s = time.monotonic() - self._optimizer_began

    def _count_gradients(self, update: instep.Update) -> int:
        return sum(name.startswith(GRADIENT) for name in update)

    def _finish_digest(self) -> None:
        super()._finish_digest()
        checksum = 0
        for parameter in self._parameters:
            checksum = zlib.crc32(parameter.data.view(torch.uint8).numpy().data, checksum)
        self._digest = mix(self._digest ^ checksum)


class Given(torch.autograd.Function):
    """A loss that has the given gradients. Like a real layer it hands them over, so autograd needs no copy."""

    @staticmethod
    def forward(context: Any, gradients: list[torch.Tensor], *_: torch.Tensor) -> torch.Tensor:
        context.gradients = gradients
        return torch.zeros(())

    @staticmethod
    def backward(context: Any, *_: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        return None, *vars(context).pop("gradients")


class Trainer:
    def __init__(self, plan: Plan, history: Writer) -> None:
        self._plan = plan
        self._history = history
        self._control = Control(plan.control)
        self._schedule = Schedule(plan)
        self._gradient = Gradient(plan.tensors)
        self._gradients = list(map(to_torch, self._gradient.views))
        self._parameters = [torch.nn.Parameter(torch.zeros_like(each)) for each in self._gradients]
        self._state = ModelState(plan, history, self._parameters)

    def run(self) -> None:
        history, state = self._history, self._state
        optimizer = torch.optim.AdamW(self._parameters, fused=True)
        optimizer.register_step_pre_hook(state.note_optimizer)
        with instep.torch.join(
            torch.nn.ParameterList(self._parameters),
            optimizer,
            extra_state={"stand-in": state.arrays},
            on_apply=state.apply,
            local=[state],
            on_commit=history.write_receipt,
            **self._plan.batch,
        ) as job:
            history.write(Record.JOINED, job.worker)
            # What exists now lasts for good, and needn't be searched for cycles again and again.
            gc.freeze()
            for step in job.steps():
                self._attempt(step, job.worker)
            history.write(Record.ENDED, False)

    def _attempt(self, step: instep.torch.Step, worker: str) -> None:
        schedule, state = self._schedule, self._state
        schedule.draw(step.number, len(step.samples))
        state.note_restore()
        clock = Clock(self._control, self._control.read().factor, state.take_time_in_apply())
        samples, digest = ranges(step.samples), state.digest()
        number = gradient(worker, samples, digest)
        self._history.write(Record.OFFER, step.number, state.depth, digest, number, samples, [])
        self._gradient.generate(number)
        # The checker expects a plain mean, however the samples are dealt.
        step.weight = 1
        done = 0
        for due_s, count in schedule.wakings():
            due, done = schedule.tensors[done:count], count
            loss = Given.apply([self._gradients[it].clone() for it in due], *(self._parameters[it] for it in due))
            clock.sleep_until(due_s)
            with clock:
                loss.backward()
        self._history.hold(time.monotonic(), Record.SUBMITTED)
        if not (step.advance() if self._plan.finish == "advance" else step.commit()):
            self._history.write(Record.REFUSED)
