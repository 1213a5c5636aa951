"""An operator whose disks lose their client, and are then watched."""

import itertools
import random
import threading
import time

from .guest import DISK_SECTORS, strides
from .link import Link
from .record import DONE, HOLD, TOOL, VM
from .site import Site, any_of
from .stamp import SECTOR


class Idler(threading.Thread):
    """Each disk serves for one try, so that nothing else can explain what becomes of it."""

    def __init__(self, site: Site, name: str, vanishing: bool, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)
        self._try = self._vanish if vanishing else self._ask_amiss
        self._hosts = [host for host, address in site.pond.hosts.items()
                       if isinstance(address, tuple) or not vanishing]

    def run(self) -> None:
        for number in itertools.count():
            if self._site.calm.wait(self._rng.uniform(0, 1)) or not self._hosts:
                return
            disk, host = f"{self.name}-{number}", self._rng.choice(self._hosts)
            if self._site.make("disk", "create", disk, "--size", str(DISK_SECTORS * SECTOR)):
                self._open(disk, host)
                self._site.insist("disk", "detach", disk, "--force")
                self._site.insist("disk", "rm", disk)

    def _open(self, disk: str, host: str) -> None:
        """A name for another host is printed first. It lasts if the client is a tool."""
        elsewhere = self._rng.choice([other for other in self._pond.hosts if other != host])
        if spare := self._pond.attach(disk, elsewhere, TOOL):
            self._pond.kept[disk, elsewhere] = spare
        if name := self._pond.attach(disk, host, self._rng.choice([VM, TOOL])):
            link, deadline = Link(self._pond, disk, host, name), time.monotonic() + 5
            if link.open(lambda: time.monotonic() > deadline):
                self._try(link, disk, elsewhere)
            else:
                link.close()

    def _ask_amiss(self, link: Link, disk: str, elsewhere: str) -> None:
        """What is refused because of a client must not happen once the client has gone."""
        self._site.calm.wait(self._rng.uniform(0, 8))  # For a fault to begin.
        resets = [("reset", disk, "--to", snapshot)
                  for snapshot in any_of(self._site.snapshots, self._rng)]
        attach = ("attach", disk, "--host", elsewhere)
        if self._rng.random() < 0.25:
            self._site.read_whole(disk, elsewhere, 60)
        else:
            self._pond.command("disk", *self._rng.choice(
                [attach, attach, attach, ("detach", disk), ("rm", disk), *resets]))
        self._pond.command("disk", "info", disk, "--json")
        link.leave(self._rng.choice([0, 1]))
        for _ in range(self._rng.choice([2, 6, 15])):
            if self._site.calm.wait(1):
                return
            self._pond.command("disk", "info", disk, "--json")

    def _vanish(self, link: Link, disk: str, elsewhere: str) -> None:
        """The client is idle, or leaves the host with more replies than its socket holds."""
        for plan in strides("read", DISK_SECTORS) * self._rng.choice([0, 4]):
            link.send(*plan)
        link.vanish()
        deadline = time.monotonic() + 2 * HOLD
        while time.monotonic() < deadline and not self._site.calm.wait(2):
            if self._pond.command("disk", "attach", disk, "--host", elsewhere).outcome == DONE:
                break
            self._pond.command("disk", "info", disk, "--json")  # Has its host lost it?
        link.close()
