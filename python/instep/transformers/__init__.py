"""Hugging Face's `Trainer` on instep. See docs/trainers.md."""

from ._trainer import Seq2SeqTrainer, Trainer

__all__ = ["Seq2SeqTrainer", "Trainer"]
