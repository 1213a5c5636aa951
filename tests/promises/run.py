"""One run: a cluster, its desks, faults for a time, and then the demands of a calm cluster."""

import contextlib
import functools
import random
import threading
import time
import tomllib
import traceback
from collections.abc import Iterator
from pathlib import Path

from .archivist import Archivist
from .demands import Stuck, demand, demand_clean_check, demand_health
from .desk import Desk
from .dev import DevPond
from .faults import Faults
from .guest import draw_edges
from .hog import FILL_LIMIT, Hog
from .network import Network
from .pond import Pond
from .record import CALM, DONE, Demand, Recorder, Shape
from .site import Site

DESKS = 5


def run(program: Path, folder: Path, seed: int, seconds: float, cuts: bool) -> None:
    """Leaves `folder/record.jsonl`. The seed fixes the choices, but not how processes race."""
    rng = random.Random(seed)
    shape = rng.choice([Shape(2, 3), Shape(2, 3), Shape(2, 4), Shape(2, 4), Shape(3, 4)])
    pond = DevPond(program, folder / "pond", Recorder(folder / "record.jsonl"), marked=cuts)
    pond.recorder.add(Shape(shape.copies, shape.nodes + 1))  # With the one that is absent.
    site = Site(pond, draw_edges(rng))
    try:
        pond.up(shape.nodes, _options(shape, rng))
        faults = Faults(site, pond, Network(pond) if cuts else None, shape.copies, rng.random())
        with _working(site, rng, Archivist(site, folder, rng.random())):
            faults.play(seconds)
    finally:
        pond.demand_alive(pond.names())
        pond.down()


def load_only(pond: Pond, seed: int, seconds: float, nodes: int, hog_size: int | None) -> None:
    """The same work on a cluster that runs elsewhere, and that others harm for `seconds`."""
    rng = random.Random(seed)
    copies = tomllib.loads(pond.config.read_text())["cluster"]["copies"]
    site = Site(pond, draw_edges(rng), f"load{seed}-")
    pond.recorder.add(Shape(copies, nodes, time.time() - time.monotonic(), site.prefix))
    pond.faults_end = time.monotonic() + seconds
    with _working(site, rng):
        while (left := pond.faults_end - time.monotonic()) > 0:
            time.sleep(min(left, rng.uniform(60, 120)))
            if hog_size and time.monotonic() + FILL_LIMIT < pond.faults_end:
                hog = Hog(site, rng.choice(list(pond.hosts)), hog_size)
                hog.fill(pond.faults_end)
                hog.leave(rng)


@contextlib.contextmanager
def _working(site: Site, rng: random.Random, *others: threading.Thread) -> Iterator[None]:
    """Operators work meanwhile. Faults must have been healed by the end."""
    threading.excepthook = lambda failure: site.pond.recorder.add(Demand(
        "the test's own threads run", 0, 0, False,
        "".join(traceback.format_exception(failure.exc_value))))
    desks: list[Desk] = []
    desks += [Desk(site, desks, f"{site.prefix}desk{n}", rng.random()) for n in range(DESKS)]
    operators = [*desks, *others]
    for operator in operators:
        operator.start()
    try:
        with contextlib.suppress(Stuck):  # The record says why.
            yield
            site.calm.set()
            demand_health(site.pond)
            demand(site.pond, "every command ends",
                   lambda: not any(operator.is_alive() for operator in operators))
            _inspect(site, desks)
    finally:
        site.calm.set()
        site.over.set()
        for operator in operators:
            operator.join()
        for desk in desks:
            desk.stop()


def _options(shape: Shape, rng: random.Random) -> list[str]:
    """Logs that wrap in seconds, and pools that need the cleaner within a minute."""
    return f"""--copies {shape.copies} --hosts 3 --managers 2 --etcd 3
        --log-size {rng.choice(["4M", "8M", "16M"])} --pool-size {64 * shape.copies}M
        --destage-limit {rng.choice(["0", "0", "8M"])} --node-cache {rng.choice(["1M", "32M"])}
        --host-memory {rng.choice(["16M", "64M"])} --repair-delay {rng.choice(["3s", "75s"])}
        """.split()


def _inspect(site: Site, desks: list[Desk]) -> None:
    pond = site.pond
    for desk in desks:
        desk.revive()
    demand(pond, CALM, lambda: all(desk.guests[-1].last_write for desk in desks))
    for desk in desks:
        desk.stop()
    for export in site.disks + site.snapshots:
        demand(pond, f"{export} can be read", functools.partial(_read_cold, site, export))
    demand_clean_check(pond)
    demand_health(pond)
    pond.command("disk", "ls", "--json")
    for disk in site.disks:
        pond.command("snapshot", "ls", disk, "--json")


def _read_cold(site: Site, export: str) -> bool:
    """Reads a disk after a detach, so from the pool, and on every host in turn."""
    def read(host: str) -> bool:
        info = ("info", export, "--json")
        steps = [] if "@" in export else [
            ("detach", export), info, ("attach", export, "--host", host), info]
        return (all(site.pond.command("disk", *step).outcome == DONE for step in steps)
                and site.read_whole(export, host, 60))

    return all(map(read, site.pond.hosts))
