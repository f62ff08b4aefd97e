"""Lightning on instep. See docs/trainers.md."""

from ._strategy import InstepStrategy

__all__ = ["InstepStrategy"]
