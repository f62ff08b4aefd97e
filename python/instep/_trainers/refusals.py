"""The error for a mistake that a trainer finds once its job has begun."""

from .._errors import UsageError, wrong_program
from .loader import unsupported


def refusal(what: str, hint: str) -> UsageError:
    """It stops every member, since an idle one never makes the mistake, and would wait for the others."""
    return UsageError(*wrong_program(str(unsupported(what, hint))).args)
