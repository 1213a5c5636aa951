"""One fault at a time, so that the promises about time can be judged."""

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator

from .demands import demand_health
from .dev import DevPond
from .faults import Faults
from .guest import Guest
from .record import DRILL, VM, Fault
from .site import Site
from .stamp import SECTOR
from .storm import Storms

EDGES = list(range(0, 129, 8))
OPTIONS = "--hosts 3 --managers 2 --etcd 3 --log-size 256M --pool-size 1G".split()
WARMING, LASTING = 2.0, 5.0


@contextlib.contextmanager
def timed_guests(site: Site, name: str, rng: random.Random) -> Iterator[Callable[[str], None]]:
    """Every host has a guest. Yields a way to start a host's guest on another."""
    guests: list[Guest] = []
    disks = {host: f"{site.prefix}{name}-{host}" for host in site.pond.hosts}

    def boot(disk: str, host: str) -> None:
        deadline = time.monotonic() + LASTING
        while not (name := site.pond.attach(disk, host, VM)):
            if time.monotonic() > deadline:
                return
        guests.append(Guest(site.pond, disk, host, name, EDGES, rng.random(), streams=False))
        guests[-1].start()

    try:
        for host, disk in disks.items():
            if site.make("disk", "create", disk, "--size", str(EDGES[-1] * SECTOR)):
                boot(disk, host)
        yield lambda host: boot(disks[host], rng.choice(sorted(disks.keys() - {host})))
    finally:
        for guest in guests:
            guest.kill()


def play_drills(site: Site, pond: DevPond, faults: Faults, rng: random.Random,
                storms: list[Storms]) -> None:
    """In turn: a node fails, a host does, a node's drives slow down, and a host fails meanwhile.

    With racks, all of a host's failure domain fails each time. With storms, each drill lies within
    a boot.
    """
    for number in itertools.count():
        demand_health(pond)
        with timed_guests(site, f"drill{number}", rng) as move:
            time.sleep(WARMING)
            while any(storm.boots_until < time.monotonic() + LASTING and storm.is_alive()
                      for storm in storms):
                time.sleep(0.1)
            if time.monotonic() > site.end:
                return
            node, host = rng.choice(pond.names("node")), rng.choice(list(pond.hosts))
            slowed = pond.volatile and number % 4 >= 2 and not pond.racks
            targets = pond.rack_mates(host) if pond.racks else [host if number % 2 else node]
            start = time.monotonic()
            with contextlib.ExitStack() as harms:
                if slowed:
                    harms.enter_context(faults.slowed([node]))
                if host in targets or not slowed:
                    harms.enter_context(faults.silence(targets))
                if host in targets:
                    move(host)
                time.sleep(LASTING)
                pond.recorder.add(Fault(DRILL, targets, start, time.monotonic()))
