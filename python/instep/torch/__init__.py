"""Trains a PyTorch model on instep. See docs/pytorch.md."""

from ._adamw.optimizer import AdamW
from ._job import Job, Step, join
from ._sampler import Sampler, Shuffle
from ._sampling import loader_signals  # noqa: F401

__all__ = ["AdamW", "Job", "Sampler", "Shuffle", "Step", "join"]
