"""For the scenarios that train p4241_sanity_check.py."""

from lib_4221 import finish


def weights(lab, name, **settings):
    """Those with which a job ends. It must not fail."""
    return lab.notes("results", [finish(lab, name, "p4241_sanity_check.py", **settings)])[-1]["weights"]
