"""Whether the program has threads of its own."""

import threading


def has_other_threads() -> bool:
    """Besides this one. Python lists a native thread, such as a snapshot's, as a dummy for ever, so none counts."""
    others = (it for it in threading.enumerate() if it.ident != threading.get_ident())
    return any(not (isinstance(it, threading._DummyThread) or it.name.startswith("instep-")) for it in others)
