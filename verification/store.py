"""A job's object store, in a directory or behind a real S3 server, and the things that can be done to it."""

import random
import shutil
import signal
import subprocess
from pathlib import Path


class Store:
    def __init__(self, folder: Path, kind: str, address: str, delay_ms: int):
        self.folder, self.address, self.delay_ms = folder, address, delay_ms
        self.is_s3, self.server = kind == "s3", None
        self.away, self.backup = folder / "away", folder / "store-backup"
        self.environment = {
            "AWS_ENDPOINT": f"http://{address}",
            "AWS_ACCESS_KEY_ID": "id",
            "AWS_SECRET_ACCESS_KEY": "secret",
        }
        self.name = "store"

    @property
    def path(self) -> Path:
        return self.folder / "s3/bucket" / self.name if self.is_s3 else self.folder / self.name

    @property
    def url(self) -> str:
        return f"s3://bucket/{self.name}" if self.is_s3 else f"file://{self.path}?delay_ms={self.delay_ms}"

    def start(self):
        """Also ends an outage."""
        if self.server:
            self.server.send_signal(signal.SIGCONT)
        elif self.is_s3:
            (self.folder / "s3/bucket").mkdir(parents=True, exist_ok=True)
            self.server = subprocess.Popen(["s3_server", self.address, self.folder / "s3"])
        elif self.away.exists():
            self.away.rename(self.path)

    def end(self):
        if self.server:
            self.server.kill()
            self.server.wait()
            self.server = None

    def take_down(self, hangs: bool) -> bool:
        """Requests fail, or with S3 may hang and take effect later. Returns whether that could be done."""
        if self.server and hangs:
            self.server.send_signal(signal.SIGSTOP)
        elif self.server:
            self.end()
        elif not self.is_s3 and not hangs and self.path.exists():
            self.path.rename(self.away)
        else:
            return False
        return True

    def objects(self, part: str) -> list[Path]:
        """`part` is "data" or "records", as in journal/store.md."""
        return sorted(path for path in (self.path / part).iterdir() if not path.name.startswith("."))

    def damage(self, paths: list[Path], chance: random.Random):
        """Deletes each object, cuts it short, or flips one of its bits."""
        for path in paths:
            how = chance.choice(["delete", "cut", "flip"])
            try:
                with path.open("r+b") as file:
                    data = file.read()
                    at = chance.randrange(len(data) or 1)
                    if how == "delete" or not data:
                        path.unlink()
                    elif how == "cut":
                        file.truncate(at)
                    else:
                        file.seek(at)
                        file.write(bytes([data[at] ^ 1]))
            except FileNotFoundError:
                pass  # the job has just deleted it

    def back_up(self):
        """Takes the store down for the copy, so that the backup is of one moment."""
        self.take_down(hangs=False)
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.path if self.is_s3 else self.away, self.backup)
        self.start()

    def roll_back(self):
        self.take_down(hangs=False)
        place = self.path if self.is_s3 else self.away
        shutil.rmtree(place)
        self.backup.rename(place)
        self.start()
