"""A client that reads a snapshot, and an operator who tries to remove it meanwhile."""

import itertools
import random
import threading
import time

from .guest import LEAVING, sweep
from .link import Link
from .pond import Name
from .record import DONE, TOOL
from .site import Site
from .stamp import SECTOR

SECTORS = 128


class Reader(threading.Thread):
    """Each snapshot has one reader, so that no other can explain a refusal."""

    def __init__(self, site: Site, name: str, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)

    def run(self) -> None:
        site = self._site
        for number in itertools.count():
            if site.calm.wait(self._rng.uniform(0, 1)):
                return
            disk, host = f"{self.name}-{number}", self._rng.choice(list(self._pond.hosts))
            if not site.make("disk", "create", disk, "--size", str(SECTORS * SECTOR)):
                continue
            deadline = time.monotonic() + 5
            sweep(self._pond, disk, host, "write", lambda: time.monotonic() > deadline)
            if site.make("snapshot", "create", snapshot := f"{disk}@s"):
                if name := self._pond.attach(snapshot, host, TOOL):
                    self._read(snapshot, host, name)
                site.insist("snapshot", "rm", snapshot, "--force")
            site.insist("disk", "detach", disk, "--force")
            site.insist("disk", "rm", disk)

    def _read(self, snapshot: str, host: str, name: Name) -> None:
        """The first removal races the opening. If it is cut off, it is in no hurry to return."""
        words = ("snapshot", "rm", snapshot)
        race = threading.Timer(self._rng.choice([0, 0.02, 0.5]), self._pond.command, words)
        race.start()
        time.sleep(self._rng.uniform(0, 0.04))
        link = self._open(snapshot, host, name)
        race.join()
        for _ in range(self._rng.choice([1, 4, 10])):
            if link.alive:
                link.send("read", 0, SECTORS)
                link.collect()
            elif self._rng.random() < 0.2:
                link.close()
                link = self._open(snapshot, host, name)
            if (self._site.calm.wait(self._rng.uniform(0, 2))
                    or self._pond.command(*words).outcome == DONE):
                break
        if link.alive:
            link.send("read", 0, SECTORS)
        link.leave(LEAVING)

    def _open(self, snapshot: str, host: str, name: Name) -> Link:
        link, deadline = Link(self._pond, snapshot, host, name), time.monotonic() + 5
        link.open(lambda: time.monotonic() > deadline)
        return link
