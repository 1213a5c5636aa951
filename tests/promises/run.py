"""One run: a cluster, its desks, faults for a time, and then the demands of a calm cluster."""

import contextlib
import functools
import random
import tempfile
import threading
import time
import tomllib
import traceback
from collections.abc import Iterator
from pathlib import Path

from .archivist import Archivist
from .classroom import Classroom
from .demands import Stuck, demand, demand_clean_check, demand_empty, demand_health, demand_tidy
from .desk import Desk
from .dev import DevPond
from .drills import OPTIONS, play_drills
from .faults import Faults
from .guest import draw_edges
from .hog import Hog
from .idler import Idler
from .link import can_vanish
from .network import Network
from .pond import Pond
from .record import CALM, DONE, IMPORTING, LOOKALIKE, STORMS, Demand, Fault, Recorder, Shape
from .sightings import CACHE_BYTES, is_settled, note_caches, note_logs
from .site import Site
from .sleeper import Sleeper
from .storm import BYTES_A_DESKTOP, Storms
from .watcher import Watcher
from .write_cache import can_mount

DESKS, IDLERS, ARCHIVISTS, SLEEPERS, CLASSROOMS = 5, 6, 2, 3, 2


def run(program: Path, folder: Path, seed: int, seconds: float, cuts: bool, desktops: int,
        empty: bool, timed: bool, release: Path | None, rounds: list[str]) -> None:
    """Leaves `folder/record.jsonl`. The seed fixes the choices, but not how processes race."""
    rng = random.Random(seed)
    shape = rng.choice([Shape(2, 3), Shape(2, 3), Shape(2, 4), Shape(2, 4), Shape(3, 4)])
    pond = DevPond(program, folder / "pond", Recorder(folder / "record.jsonl"), marked=cuts,
                   volatile=can_mount() and not timed)
    pond.release = release
    # With the node that is absent.
    pond.recorder.add(Shape(shape.copies, shape.nodes + 1, time.time() - time.monotonic()))
    try:
        options = OPTIONS if timed else _options(shape, desktops, rng)
        if not release:
            options = [*options, "--drives", str(rng.choice([1, 2, 2])),
                       "--host-cache", str(CACHE_BYTES)]
        pond.make(shape.nodes, ["--copies", str(shape.copies), *options])
        network = Network(pond) if cuts else None
        pond.start(pond.names())
        site = Site(pond, draw_edges(rng), "load-", folder / "pond", time.monotonic() + seconds)
        faults = Faults(site, pond, network, shape.copies, rng.random())
        storms = [Storms(pond, desktops, list(pond.hosts), site.end)] if desktops else []
        with contextlib.suppress(Stuck):  # The record says why.
            if timed:
                play_drills(site, pond, faults, rng)
            else:
                with _working(site, rng, True, *storms, holds=not release):
                    faults.play(rounds)
            demand(pond, "all scattered segments settle", lambda: is_settled(pond))
            if empty:
                demand_empty(pond, [site.prefix, IMPORTING, STORMS])
    finally:
        pond.demand_alive(pond.names())
        note_caches(pond, pond.names())
        pond.down()
        note_logs(pond)


def load_only(pond: Pond, seed: int, seconds: float, nodes: int, hogs: list[float],
              imports: bool) -> None:
    """The same work on a cluster that runs elsewhere, and that others harm for `seconds`."""
    rng = random.Random(seed)
    copies = tomllib.loads(pond.config.read_text())["cluster"]["copies"]
    start = time.monotonic()
    pond.recorder.add(Shape(copies, nodes, time.time() - start))
    pond.faults_end = start + seconds
    with contextlib.suppress(Stuck), tempfile.TemporaryDirectory() as folder:
        site = Site(pond, draw_edges(rng), f"load{seed}-", Path(folder), pond.faults_end)
        with _working(site, rng, imports):
            for due in hogs:
                time.sleep(max(0, start + due - time.monotonic()))
                hog, began = Hog(site, rng.choice(list(pond.hosts))), time.monotonic()
                hog.fill()
                pond.recorder.add(Fault("hog", [], began, time.monotonic()))
                hog.leave(rng)
            time.sleep(max(0, pond.faults_end - time.monotonic()))


@contextlib.contextmanager
def _working(site: Site, rng: random.Random, imports: bool,
             *storms: Storms, holds: bool = True) -> Iterator[None]:
    """Operators work meanwhile. Faults must have been healed by the end."""
    threading.excepthook = lambda failure: site.pond.recorder.add(Demand(
        "the test's own threads run", 0, 0, False,
        "".join(traceback.format_exception(failure.exc_value))))
    if imports:
        site.make("disk", "create", LOOKALIKE.partition("@")[0], "--size", "4096")
        site.make("snapshot", "create", LOOKALIKE)
    desks: list[Desk] = []
    desks += [Desk(site, desks, f"{site.prefix}desk{n}", rng.random()) for n in range(DESKS)]
    operators = [*desks, *storms]
    operators += [Idler(site, f"{site.prefix}idle{n}", n % 2 == 0 and can_vanish(), rng.random())
                  for n in range(IDLERS)]
    operators += [Archivist(site, f"{site.prefix}restored{n}", rng.random())
                  for n in range(ARCHIVISTS if imports else 0)]
    operators += [Watcher(site, rng.random())] * imports
    operators += [Sleeper(site, f"{site.prefix}nap{n}", rng.random())
                  for n in range(SLEEPERS if holds else 0)]
    operators += [Classroom(site, f"{site.prefix}class{n}", rng.random())
                  for n in range(CLASSROOMS)]
    for operator in operators:
        operator.start()
    try:
        yield
        site.calm.set()
        demand_health(site.pond)
        demand(site.pond, "every command ends",
               lambda: not any(operator.is_alive() for operator in operators))
        ended = time.monotonic()
        _inspect(site, desks)
        demand_tidy(site.pond, [site.prefix, *[IMPORTING] * imports], ended)
    finally:
        site.calm.set()
        site.over.set()
        for storm in storms:
            storm.wanted = False
        for operator in operators:
            operator.join()
        for desk in desks:
            desk.stop()


def _options(shape: Shape, desktops: int, rng: random.Random) -> list[str]:
    """Logs that wrap in seconds, and pools that need the cleaner within a minute."""
    pool = shape.copies * (64 + desktops * BYTES_A_DESKTOP // shape.nodes // 2**20)
    scale = 1 + desktops // 50
    return f"""--hosts 3 --managers 2 --etcd 3
        --log-size {scale * rng.choice([4, 8, 16])}M --pool-size {pool}M
        --destage-limit {scale * rng.choice([0, 0, 8])}M --node-cache {rng.choice(["1M", "32M"])}
        --host-memory {scale * rng.choice([16, 64])}M --repair-delay {rng.choice(["3s", "75s"])}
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


def _read_cold(site: Site, export: str) -> bool:
    """Reads a disk after a detach, so from the pool, and on every host in turn."""
    def read(host: str) -> bool:
        info = ("info", export, "--json")
        steps = [] if "@" in export else [
            ("detach", export), info, ("attach", export, "--host", host), info]
        return (all(site.pond.command("disk", *step).outcome == DONE for step in steps)
                and site.read_whole(export, host, 60))

    return all(map(read, site.pond.hosts))
