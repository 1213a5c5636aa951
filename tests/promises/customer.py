"""A tenant's classroom, on images that `default` offers it. Its disks have the tenant's key."""

import itertools

from .classroom import Classroom
from .record import DONE, TENANT
from .site import Site


class Customer(Classroom):
    """It also flattens its desktops, snapshots them in bulk, and takes them out of the trash."""

    def __init__(self, site: Site, name: str, seed: float) -> None:
        super().__init__(site, name, seed)
        self._snapshots = (f"{name}-each{number}" for number in itertools.count())

    def run(self) -> None:
        """No tenant can be made during an upgrade."""
        while not self._site.make("tenant", "create", TENANT):
            if self._site.calm.wait(3):
                return
        self._site.has_tenant = True
        super().run()

    def _release(self, golden: str) -> bool:
        return super()._release(golden) and DONE == self._site.insist(
            "image", "offer", f"{golden}@image", "--to", TENANT).outcome

    def _clone(self, image: str) -> str | None:
        if not self._site.make("clone", image, desktop := f"{TENANT}:{next(self._names)}"):
            return None
        if self._rng.random() < 0.3:
            self._pond.command("disk", "flatten", desktop, "--no-wait")
        if self._desktops and self._rng.random() < 0.3:
            self._snapshot_each()
        return desktop

    def _snapshot_each(self) -> None:
        """One disk to a command, whose exit status then says what became of it."""
        disk, name = self._rng.choice(self._desktops), next(self._snapshots)
        if self._pond.command("snapshot", "create-each", name, disk).outcome == DONE:
            self._site.read_whole(f"{disk}@{name}", self._host(), 10)
        self._site.insist("snapshot", "rm", f"{disk}@{name}", "--force")

    def _remove(self, disk: str) -> None:
        """The trash is on only meanwhile, so most disks of a run do not pass through it."""
        if disk.startswith(TENANT) and self._rng.random() < 0.4:
            self._site.insist("trash", "keep", "10s")
            super()._remove(disk)
            self._site.insist("trash", "keep", "0s")
            if self._site.insist("trash", "restore", disk).outcome == DONE:
                self._site.read_whole(disk, self._host(), 10)
        super()._remove(disk)
