"""Where a new job begins, if the program has loaded a checkpoint before `join`."""

from ._errors import UsageError, whole_number
from ._records import Cursor

BeginningFields = tuple[int, int, list[tuple[int, int]], list[tuple[int, int]]]


def beginning_of(step: int, cursor: int | Cursor | None, global_batch: int | None) -> BeginningFields:
    """Checks `start_step` and `start_cursor`, and describes them to the native module."""
    step = whole_number("start_step", step)
    if cursor is None:
        if step and global_batch is None:
            raise UsageError(
                f"with batch=, nothing says how many samples the first {step} steps have used\n"
                "hint: give that as start_cursor=, or 0 to begin the data anew"
            )
        cursor = step * (global_batch or 0)
    if not isinstance(cursor, Cursor):
        cursor = Cursor(cursor, [])
    fresh = whole_number("start_cursor", cursor.next)
    owed, skipped = _ends(cursor.owed), _ends(cursor.skipped)
    for start, stop in owed:
        if stop > fresh or any(start < end and begin < stop for begin, end in skipped):
            raise UsageError(f"start_cursor owes {range(start, stop)}, which is skipped or has not been dealt")
    return step, fresh, owed, skipped


def _ends(ranges: list[range]) -> list[tuple[int, int]]:
    if not all(isinstance(each, range) and each.step == 1 for each in ranges):
        raise UsageError(f"start_cursor must list its samples as ranges without a stride, not as {ranges!r}")
    return [(whole_number("a sample", each.start), whole_number("a sample", each.stop)) for each in ranges if each]
