"""Trains a PyTorch model on instep. See docs/pytorch.md."""

from . import _loader_signals  # noqa: F401
from ._job import Job, Step, join
from ._sampler import Sampler, Shuffle

__all__ = ["Job", "Sampler", "Shuffle", "Step", "join"]
