"""How much processor time the hypervisor has withheld from a test."""

from pathlib import Path


class StolenTime:
    def __init__(self, cores):
        self.names = {f"cpu{core}" for core in cores}
        self.before = self._ticks()

    def _ticks(self):
        """The time that was stolen, and all for which these cores were not idle."""
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        rows = [map(int, fields[1:9]) for fields in lines if fields[0] in self.names]
        user, nice, system, _idle, _iowait, irq, softirq, steal = map(sum, zip(*rows, strict=True))
        return steal, user + nice + system + irq + softirq + steal

    def share(self):
        stolen, wanted = (now - before for now, before in zip(self._ticks(), self.before, strict=True))
        return stolen / max(wanted, 1)
