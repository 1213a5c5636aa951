"""A client that fills the pool. All that it wrote must then be there."""

import functools
import itertools
import math
import random
import time

from .demands import demand, patience
from .guest import sweep
from .record import DONE
from .site import Site

FILL_LIMIT = 240.0
FULL_FOR = 15.0
DISK_BYTES = 64 << 20
WEIGHT = "200"  # Or in a storm it would get one desktop's share.

_numbers = itertools.count()


class Hog:
    def __init__(self, site: Site, host: str) -> None:
        self.host = host
        self._site, self._pond = site, site.pond
        self._disks: list[str] = []

    def fill(self) -> None:
        """Writes one disk after another, and goes on for a while after the first refusal."""
        deadline, outcome = min(self._site.end, time.monotonic() + FILL_LIMIT), DONE
        while time.monotonic() < deadline:
            if outcome == DONE:
                disk = f"{self._site.prefix}hog-{next(_numbers)}"
                if not self._site.make("disk", "create", disk, "--size", str(DISK_BYTES)):
                    continue
                self._disks.append(disk)
                self._pond.command("disk", "limit", disk, "--weight", WEIGHT, "--iops", "0")
            if (outcome := self._sweep(self._disks[-1], "write", deadline)) != DONE:
                deadline = min(deadline, time.monotonic() + FULL_FOR if outcome else math.inf)
                time.sleep(0.2)

    def leave(self, rng: random.Random) -> None:
        for disk in self._disks:
            for kind in rng.choice([["read"], ["read", "trim"]]):
                demand(self._pond, f"a {kind} of a hog's whole disk ends",
                       functools.partial(self._finish, disk, kind))
            demand(self._pond, "a hog's disk can be removed",
                   functools.partial(self._site.unmake, "disk", "rm", disk))

    def _finish(self, disk: str, kind: str) -> bool:
        return self._sweep(disk, kind, patience(self._pond)) == DONE

    def _sweep(self, disk: str, kind: str, deadline: float) -> str:
        return sweep(self._pond, disk, self.host, kind, lambda: time.monotonic() > deadline)
