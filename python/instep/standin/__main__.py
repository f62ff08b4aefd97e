"""Reads the plan that `instep stand-in` left on standard input, and trains."""

import json
import sys

from .plan import Plan
from .training import train

train(Plan.from_json(json.load(sys.stdin)))
