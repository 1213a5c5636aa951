"""An operator who releases images, and runs short-lived clones of them.

Hosts keep an image in their cache files. A clone's writes are destaged by reference, so that some
of them lie in scattered segments whenever a fault comes.
"""

import itertools
import json
import random
import threading
import time

from .guest import MOST_SECTORS, Guest, sweep
from .link import Link, knock
from .record import DONE, VM, Sighting
from .site import Site
from .stamp import SECTOR

DESKTOPS = 4  # Three clones make a snapshot an image.
LESSONS = [2, 6, 25]  # On one image.


class Classroom(threading.Thread):
    def __init__(self, site: Site, name: str, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)
        self._names = (f"{name}-{number}" for number in itertools.count())
        self._desktops: list[str] = []

    def run(self) -> None:
        while not self._site.calm.is_set():
            golden = next(self._names)
            if self._release(golden):
                warmed_at = self._rng.choice([0, 0, 1, None])
                for lesson in range(self._rng.choice(LESSONS)):
                    if lesson == warmed_at:
                        self._warm(f"{golden}@image")
                    if not self._site.calm.is_set():
                        self._teach(f"{golden}@image")
            self._site.insist("snapshot", "rm", f"{golden}@image", "--force")
            self._remove(golden)

    def _release(self, golden: str) -> bool:
        """The image is read once, since its clones are judged against that."""
        site, image, deadline = self._site, f"{golden}@image", time.monotonic() + 10
        if not site.make("disk", "create", golden, "--size", str(MOST_SECTORS * SECTOR)):
            return False
        written = sweep(self._pond, golden, self._host(), "write",
                        lambda: time.monotonic() > deadline)
        return (written == DONE and site.make("snapshot", "create", image)
                and site.read_whole(image, self._host(), 10))

    def _warm(self, image: str) -> None:
        """Hosts fetch it from each other."""
        def shared() -> int:
            status = self._pond.command("status", "--json")
            hosts = json.loads(status.output)["hosts"] if status.outcome == DONE else []
            return sum(host.get("cache", {}).get("from_hosts_bytes", 0) for host in hosts)

        before = shared()
        if self._pond.command("image", "warm", image).outcome == DONE:
            self._pond.recorder.add(Sighting("bytes that hosts fetched from each other",
                                             max(0, shared() - before)))

    def _teach(self, image: str) -> None:
        """A new clone is written and destaged. The oldest is read on any host before it goes."""
        if not (desktop := self._clone(image)):
            return
        self._desktops.append(desktop)
        self._site.disks.append(desktop)
        host = self._host()
        if name := self._pond.attach(desktop, host, VM):
            guest = Guest(self._pond, desktop, host, name, self._site.edges, self._rng.random())
            guest.start()
            time.sleep(self._rng.uniform(0.2, 1))
            guest.kill()
        self._site.insist("disk", "detach", desktop, "--force")
        if name and name.token:
            knock(Link(self._pond, desktop, host, name), 1)
        if len(self._desktops) > DESKTOPS:
            old, host = self._desktops.pop(0), self._host()
            self._pond.command("disk", "attach", old, "--host", host, "--force")
            self._site.read_whole(old, host, 10)
            self._site.disks.remove(old)
            self._remove(old)

    def _clone(self, image: str) -> str | None:
        desktop = next(self._names)
        return desktop if self._site.make("clone", image, desktop) else None

    def _remove(self, disk: str) -> None:
        self._site.insist("disk", "detach", disk, "--force")
        self._site.insist("disk", "rm", disk)

    def _host(self) -> str:
        return self._rng.choice(list(self._pond.hosts))
