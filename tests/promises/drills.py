"""One fault at a time in a quiet cluster, so that the promises about time can be judged."""

import itertools
import random
import time

from .demands import demand_health
from .dev import DevPond
from .faults import Faults
from .guest import Guest
from .record import DRILL, Fault
from .site import Site
from .stamp import SECTOR

EDGES = list(range(0, 129, 8))
OPTIONS = "--hosts 3 --managers 2 --etcd 3 --log-size 256M --pool-size 1G".split()
WARMING, LASTING = 2.0, 5.0


def play_drills(site: Site, pond: DevPond, faults: Faults, rng: random.Random) -> None:
    """Every host has a guest. That of a failed host is started on another at once."""
    def boot(disk: str, host: str) -> Guest:
        (guest := Guest(pond, disk, host, EDGES, rng.random())).start()
        return guest

    for number in itertools.count():
        if time.monotonic() > site.end:
            return
        demand_health(pond)
        disks = {host: f"{site.prefix}drill{number}-{host}" for host in pond.hosts}
        guests = [boot(disk, host) for host, disk in disks.items()
                  if site.make("disk", "create", disk, "--size", str(EDGES[-1] * SECTOR))]
        try:
            time.sleep(WARMING)
            victim = rng.choice(pond.names("host" if number % 2 else "node"))
            start = time.monotonic()
            with faults.silence(victim):
                if victim in disks:
                    guests.append(boot(disks[victim], rng.choice(sorted(disks.keys() - {victim}))))
                time.sleep(LASTING)
                pond.recorder.add(Fault(DRILL, [victim], start, time.monotonic()))
        finally:
            for guest in guests:
                guest.kill()
