"""A copy of the Rust sources that can be edited and built, so that the real ones never hold a bug."""

import os
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from .bugs import Edit

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SOURCES = ["Cargo.*", ".cargo/*", "scripts/protoc", "crates/**/*"]
PROGRAMS = ["instep", "instep-sim"]


def edited(edits: Iterable[Edit]) -> dict[Path, bytes]:
    """The new contents of the files that change. An edit that doesn't fit in exactly one place is an error."""
    files: dict[Path, str] = {}
    for edit in edits:
        path = Path("crates", edit.file)
        text = files.get(path) or (ROOT / path).read_text()
        if (count := text.count(edit.old)) != 1:
            raise LookupError(f"{path} has {edit.old!r} {count} times\nhint: bring scripts/planted/bugs.py up to date")
        files[path] = text.replace(edit.old, edit.new)
    return {path: text.encode() for path, text in files.items()}


class Scratch:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        # Read once, so that all bugs are planted in the same code, however long the run takes.
        paths = (path for pattern in SOURCES for path in ROOT.glob(pattern) if path.is_file())
        self.sources = {path.relative_to(ROOT): path.read_bytes() for path in paths}
        for path in folder.glob("crates/**/*"):
            if path.is_file() and path.relative_to(folder) not in self.sources:
                path.unlink()

    def build(self, changes: dict[Path, bytes], out: Path) -> None:
        """Leaves the programs in `out`."""
        for name, content in (self.sources | changes).items():
            path = self.folder / name
            # Cargo goes by the time of the last write.
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
                shutil.copymode(ROOT / name, path)
        target = self.folder / "target"
        command = ["cargo", "build", "--profile=planted", f"--config={HERE / 'profile.toml'}"]
        command += ["--package=instep-cli", "--package=instep-sim"]
        environment = os.environ | {"CARGO_TARGET_DIR": str(target)}
        with (out / "build.log").open("w") as log:
            if subprocess.run(command, cwd=self.folder, env=environment, stderr=log).returncode != 0:
                raise SystemExit(f"the build failed; see {log.name}")
        for program in PROGRAMS:
            shutil.copy(target / "planted" / program, out)
