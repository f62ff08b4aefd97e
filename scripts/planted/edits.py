"""What a planted bug is made of."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str


@dataclass(frozen=True)
class Bug:
    name: str
    edits: list[Edit]
    #: The drill that gives it a chance to do harm, if any does.
    workload: str | None = None
    #: Whether the simulator's sweep must catch it, the drill, or both. journal/planted-bugs.md says why not all must.
    caught_by: tuple[str, ...] = ("simulator", "drill")
    #: A test in crates/sim/tests/scripts that must fail.
    script: str | None = None


def never(file: str, condition: str) -> Edit:
    return Edit(file, f"if {condition}", f"if false && ({condition})")


def scripted(name: str, edits: list[Edit], script: str) -> Bug:
    """A bug that needs several faults in one order, which chance seldom brings about."""
    return Bug(name, edits, caught_by=(), script=script)
