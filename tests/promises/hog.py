"""A client that fills the pool. All that it wrote must then be there."""

import functools
import itertools
import random
import time

from .demands import demand, patience
from .guest import sweep
from .record import DONE
from .site import Site

FILL_LIMIT = 60.0

_numbers = itertools.count()


class Hog:
    def __init__(self, site: Site, host: str, mebibytes: int) -> None:
        self.host = host
        self._site, self._pond = site, site.pond
        self._disk = f"{site.prefix}hog-{next(_numbers)}"
        demand(self._pond, "a disk can be made",
               lambda: site.make("disk", "create", self._disk, "--size", str(mebibytes << 20)))

    def fill(self, deadline: float) -> None:
        """Writes until it is refused."""
        deadline = min(deadline, time.monotonic() + FILL_LIMIT)
        while time.monotonic() < deadline and not self._sweep("write", deadline, "ENOSPC"):
            time.sleep(0.2)

    def leave(self, rng: random.Random) -> None:
        for kind in rng.choice([["read"], ["read", "trim"]]):
            demand(self._pond, f"a {kind} of a hog's whole disk ends",
                   functools.partial(self._sweep, kind, patience(self._pond)))
        demand(self._pond, "a hog's disk can be removed",
               lambda: self._site.unmake("disk", "rm", self._disk))

    def _sweep(self, kind: str, deadline: float, *outcomes: str) -> bool:
        self._pond.command("disk", "attach", self._disk, "--host", self.host)
        return sweep(self._pond, self._disk, self.host, kind,
                     lambda: time.monotonic() > deadline) in (DONE, *outcomes)
