"""Starts the tests' workers as forks of a server that has imported PyTorch, which saves several seconds for each.

`choice.py` decides which programs start so, `client.py` stands in for each one's interpreter, and `server.py` forks.
To its host, such a worker looks like one under a wrapper script. journal/test-time.md has the figures.
"""

from .choice import is_about_signals, python_for
from .client import VARIABLE
from .servers import fork_of, forks, servers

__all__ = ["VARIABLE", "fork_of", "forks", "is_about_signals", "python_for", "servers"]
