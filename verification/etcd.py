"""One etcd member, run as docs/fleet.md tells an operator to run it."""

import json
import shutil
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Member:
    index: int
    addresses: list[tuple[str, int]]
    """Every member's host and client port. Its peer port is the next."""
    folder: Path

    def url(self, index, peer=False):
        host, port = self.addresses[index]
        return f"http://{host}:{port + peer}"

    def start(self, log, state="new") -> subprocess.Popen:
        host, port = self.addresses[self.index]
        listen = host if host.startswith("127.") else "0.0.0.0"
        everyone = ",".join(f"c{index}={self.url(index, True)}" for index in range(len(self.addresses)))
        flags = f"""--name c{self.index} --listen-client-urls http://{listen}:{port}
            --advertise-client-urls {self.url(self.index)} --listen-peer-urls http://{listen}:{port + 1}
            --initial-advertise-peer-urls {self.url(self.index, True)} --initial-cluster {everyone}
            --initial-cluster-state {state} --heartbeat-interval 50 --election-timeout 500 --pre-vote
            --logger zap --log-level error"""
        return subprocess.Popen(["etcd", "--data-dir", self.folder, *flags.split()], stdout=log, stderr=log)

    def rejoin(self, log) -> subprocess.Popen:
        """Starts a member whose disk can't be trusted. It is a learner until it has caught up."""
        self.ask("kv/range", key="cXVvcnVt")
        shutil.rmtree(self.folder, ignore_errors=True)
        own = [self.url(self.index, True)]
        while old := self.find(own):
            self.ask("cluster/member/remove", tries=1, ID=old)
        while not (new := self.find(own)):
            self.ask("cluster/member/add", tries=1, peerURLs=own, isLearner=True)
        process = self.start(log, "existing")
        while process.poll() is None and not self.ask("cluster/member/promote", tries=1, ID=new):
            if not self.find(own, learner=True):
                break
        return process

    def find(self, urls, learner=False):
        members = self.ask("cluster/member/list")["members"]
        return next((m["ID"] for m in members if m["peerURLs"] == urls and (m.get("isLearner") or not learner)), None)

    def ask(self, path, tries=100, **body):
        """Asks the other members. With one try, a failure gives None."""
        for _ in range(tries):
            for other in set(range(len(self.addresses))) - {self.index}:
                try:
                    with urllib.request.urlopen(f"{self.url(other)}/v3/{path}", json.dumps(body).encode(), 3) as reply:
                        return json.load(reply)
                except OSError:
                    time.sleep(0.2)
        if tries > 1:
            raise TimeoutError(f"the other etcd members don't answer {path}")
