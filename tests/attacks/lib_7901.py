"""Counts the items that a job has trained twice within one pass over their set."""

from harness import expect
from lib_6801 import error_of, is_refused


def expect_each_once(lab, host, name, size):
    """Among the first `size` items of that set. A refusal is as good."""
    expect(host.returncode == 0 or is_refused(host), f"the run failed: {error_of(host)}")
    notes = sorted(lab.notes("items"), key=lambda note: note["step"])
    items = [item for note in notes for item in note["items"] if item.startswith(name)][:size]
    expect(host.returncode or len(items) == size, f"only {len(items)} {name}s were trained")
    twice = len(items) - len(set(items))
    expect(
        not twice, f"exit code {host.returncode}: in one pass, {twice} {name}s were trained twice, and {twice} never"
    )
