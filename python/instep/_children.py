"""A worker's forked children, such as a pool's, outlive a notice that a scheduler sends to every process."""

import os

from . import _native

# A child that is forked after `join` inherits the worker's handler. This is for those that are forked before.
if "INSTEP_AGENT" in os.environ:
    os.register_at_fork(after_in_child=lambda: _native.outlive_notices(os.getppid()))
