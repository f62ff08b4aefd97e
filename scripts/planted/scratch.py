"""A copy of the Rust sources that can be edited and built, so that the real ones never hold a bug."""

import json
import os
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from .edits import Edit

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SOURCES = ["Cargo.*", ".cargo/*", "scripts/protoc", "crates/**/*", "workloads/*.toml"]
PROGRAMS = {"instep": "--bin=instep", "instep-sim": "--bin=instep-sim", "scripts": "--test=scripts"}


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

    def build(self, changes: dict[Path, bytes], out: Path, programs: list[str]) -> bool:
        """Leaves these programs in `out`. Returns whether the code compiled."""
        for name, content in (self.sources | changes).items():
            path = self.folder / name
            # Cargo goes by the time of the last write.
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
                shutil.copymode(ROOT / name, path)
        command = ["cargo", "build", f"--config={HERE / 'profile.toml'}", "--message-format=json"]
        command += ["--package=instep-sim", *(PROGRAMS[program] for program in programs)]
        # Naming the same packages each time keeps the libraries' features, and so their builds.
        command += ["--profile=scripted"] if programs == ["scripts"] else ["--profile=planted", "--package=instep-cli"]
        environment = os.environ | {"CARGO_TARGET_DIR": str(self.folder / "target")}
        built = subprocess.run(command, cwd=self.folder, env=environment, capture_output=True, text=True)
        messages = [json.loads(line) for line in built.stdout.splitlines()]
        if built.returncode != 0:
            errors = "".join(message["message"]["rendered"] for message in messages if "message" in message)
            (out / "build.log").write_text(errors + built.stderr)
            return False
        for message in messages:
            if message.get("executable"):
                shutil.copy(message["executable"], out / message["target"]["name"])
        return True
