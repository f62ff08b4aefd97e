"""Reads the plan that `instep stand-in` left on standard input, and trains."""

import importlib
import json
import sys

from .history import Record, Writer
from .plan import Plan

plan = Plan.from_json(json.load(sys.stdin))
if plan.torch:
    # PyTorch imports this large part of itself for the first optimizer.
    importlib.import_module("torch._dynamo")
    Writer(plan.history, plan.born_us).write(Record.IMPORTED)
    from .torch_training import train
else:
    from .training import train
train(plan)
