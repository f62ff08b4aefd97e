"""The journal's indexes list every page under its status, and its links lead somewhere."""

import re

import pytest

from journal_index import JOURNAL, indexes


def test_the_indexes_are_current():
    for path, text in indexes(JOURNAL).items():
        assert path.read_text() == text, "run `python scripts/journal_index.py`"


def test_a_page_without_a_status_is_named(tmp_path):
    (tmp_path / "lanes.md").write_text("# Lanes\n\nThe problem.\n")
    with pytest.raises(ValueError, match=r"lanes\.md"):
        indexes(tmp_path)


def test_every_link_between_pages_leads_somewhere():
    links = [
        (page, link)
        for page in JOURNAL.rglob("*.md")
        for link in re.findall(r"\]\((?!https?:)([^)#]+\.md)[#)]", page.read_text())
    ]
    assert links and [(page.name, link) for page, link in links if not (page.parent / link).exists()] == []
