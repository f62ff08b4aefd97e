"""Reads the plan that `instep stand-in` left on standard input, and trains."""

import json
import sys

from .plan import Plan

plan = Plan.from_json(json.load(sys.stdin))
if plan.torch:
    from .torch_training import train
else:
    from .training import train
train(plan)
