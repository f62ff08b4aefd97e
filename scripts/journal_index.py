"""Writes the journal's two indexes from each page's title and status: `python scripts/journal_index.py`.

A page begins with its title, a blank line and `Status: WORD.` The pages of runs/ and readings/ need no status.
"""

import re
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"

DECISIONS = {
    "current": "Decisions that stand",
    "superseded": "Decisions that were replaced",
    "record": "Reviews and records",
}
BUGS = {
    "open": "Open, or partly fixed",
    "limit": "What is left is a limit of the promises",
    "refused": "Ended by a refusal",
    "fixed": "Fixed",
}
FOLDERS = {"runs": "Runs and their figures", "readings": "Second readings of replaced tests"}

GENERATED = "scripts/journal_index.py writes this page from the title and the status at the top of each page."
MAIN_HEAD = f"""# The journal

Each page has one decision: the problem, the options with their numbers, and what failed. \
[bugs/](bugs/README.md) has a page for each bug.
{GENERATED}
"""
BUGS_HEAD = f"""# Bugs

Each page says how a bug showed, and has its cause, its fix, its test and its cost. \
A number is that of a scenario in [tests/attacks](../../tests/attacks).
K and a number is a finding of the earlier reviews, and L and a number is one of \
[the limits](../../docs/promises.md#the-limits).
[The README](../../README.md#known-issues) ranks what is still open.
{GENERATED}
"""


@dataclass(frozen=True)
class Page:
    path: Path
    title: str
    status: str | None


def read_pages(folder: Path) -> list[Page]:
    """The pages in natural order, in which scenario 407 comes before 4001."""
    pages = []
    for path in folder.glob("*.md"):
        top = re.match(r"# (.*)\n(?:\nStatus: (\w+)\.)?", path.read_text())
        if top is None:
            raise ValueError(f"{path} must begin with its title")
        if path.name != "README.md":
            pages.append(Page(path, top[1], top[2]))
    return sorted(pages, key=lambda page: re.sub(r"\d+", lambda number: number[0].zfill(8), page.path.name))


def section(heading: str, pages: list[Page], index_folder: Path) -> str:
    links = "".join(f"- [{page.title}]({page.path.relative_to(index_folder)})\n" for page in pages)
    return f"\n## {heading}\n{links}" if pages else ""


def sections_by_status(folder: Path, headings: dict[str, str]) -> str:
    pages = read_pages(folder)
    if unknown := [page.path.name for page in pages if page.status not in headings]:
        raise ValueError(f"the third line of {unknown} must be 'Status: WORD.', with one of {list(headings)}")
    return "".join(
        section(heading, [page for page in pages if page.status == status], folder)
        for status, heading in headings.items()
    )


def indexes(journal: Path) -> dict[Path, str]:
    folders = "".join(section(heading, read_pages(journal / name), journal) for name, heading in FOLDERS.items())
    return {
        journal / "README.md": MAIN_HEAD + sections_by_status(journal, DECISIONS) + folders,
        journal / "bugs/README.md": BUGS_HEAD + sections_by_status(journal / "bugs", BUGS),
    }


if __name__ == "__main__":
    for path, text in indexes(JOURNAL).items():
        path.write_text(text)
