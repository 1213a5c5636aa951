"""One run: a cluster, its desks, faults for a time, and then the demands of a calm cluster."""

import contextlib
import functools
import random
import subprocess
import tempfile
import threading
import time
import tomllib
import traceback
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .archivist import Archivist
from .classroom import Classroom
from .customer import Customer
from .demands import Stuck, demand, demand_clean_check, demand_empty, demand_health, demand_tidy
from .desk import Desk
from .dev import GUESTS_HOSTS, DevPond
from .drills import OPTIONS, play_drills, timed_guests
from .faults import Faults
from .guest import draw_edges
from .hog import Hog
from .idler import Idler
from .link import can_vanish
from .network import Network
from .pond import Pond
from .reader import Reader
from .record import CALM, DONE, HOG, IMPORTING, LOOKALIKE, STORMS, Demand, Fault, Recorder, Shape
from .sightings import CACHE_BYTES, is_settled, note_caches, note_logs, note_packed_caches
from .site import Site
from .sleeper import Sleeper
from .storm import BOOT, BYTES_A_DESKTOP, Storms
from .watcher import Watcher
from .write_cache import can_mount

DESKS, IDLERS, ARCHIVISTS, SLEEPERS, CLASSROOMS, READERS = 5, 6, 2, 3, 2, 2
NODES_A_RACK = 2
FULL_BOOT = 15.0  # The logs hold all of it, so a longer one takes too much disk.


@dataclass
class Plan:
    """The options of docs/dev/checking.md."""

    program: Path
    seed: int
    seconds: float
    storm: int
    full_size: bool
    empty: bool
    timed: bool
    racks: bool
    upgrade_from: Path | None
    rounds: list[str]


def run(plan: Plan, folder: Path, cuts: bool) -> None:
    """Leaves `folder/record.jsonl`. The seed fixes the choices, but not how processes race."""
    rng = random.Random(plan.seed)
    shape = rng.choice([Shape(2, 3), Shape(2, 3), Shape(2, 4), Shape(2, 4), Shape(3, 4)])
    shape = Shape(2, 3) if plan.full_size else shape
    pond = DevPond(plan.program, folder / "pond", Recorder(folder / "record.jsonl"), marked=cuts,
                   volatile=can_mount() and not plan.full_size)
    pond.release = plan.upgrade_from
    if not plan.timed and not plan.full_size:
        pond.environment["MILLPOND_TEST_LOOPS"] = "1"
    if plan.racks:
        pond.racks, shape = shape.nodes, Shape(shape.copies, NODES_A_RACK * shape.nodes)
    # With the node that is absent.
    pond.recorder.add(Shape(shape.copies, shape.nodes + 1, time.time() - time.monotonic()))
    try:
        pond.make(shape.nodes, ["--copies", str(shape.copies), *_options(plan, pond, shape, rng)])
        network = Network(pond) if cuts else None
        pond.start(pond.names())
        site = Site(pond, draw_edges(rng), "load-", pond.folder, time.monotonic() + plan.seconds)
        faults = Faults(site, pond, network, shape.copies, rng.random(), not plan.full_size)
        boot = FULL_BOOT if plan.full_size else BOOT
        storms = [Storms(pond, plan.storm, pond.names("host"), site.end, boot)] * bool(plan.storm)
        with contextlib.suppress(Stuck):  # The record says why.
            if plan.timed:
                with _storming(pond, storms):
                    play_drills(site, pond, faults, rng, storms)
            else:
                with _working(site, rng, True, *storms):
                    faults.play(plan.rounds)
            demand(pond, "all scattered segments settle", lambda: is_settled(pond))
            if plan.empty:
                demand_empty(pond, [*site.prefixes(), IMPORTING, STORMS])
    finally:
        pond.demand_alive(pond.names())
        note_caches(pond, pond.names())
        pond.down()
        note_packed_caches(pond)
        note_logs(pond)


def load_only(pond: Pond, seed: int, seconds: float, nodes: int, hogs: list[float],
              imports: bool) -> None:
    """The same work on a cluster that runs elsewhere, and that others harm for `seconds`."""
    rng, start = random.Random(seed), time.monotonic()
    with _elsewhere(pond, seed, rng, seconds, nodes) as site, _working(site, rng, imports):
        for due in hogs:
            time.sleep(max(0, start + due - time.monotonic()))
            hog, began = Hog(site, rng.choice(list(pond.hosts))), time.monotonic()
            hog.fill()
            pond.recorder.add(Fault(HOG, [], began, time.monotonic()))
            hog.leave(rng)
        time.sleep(max(0, site.end - time.monotonic()))


def time_only(pond: Pond, seed: int, seconds: float, nodes: int) -> None:
    """The drills' guests, on a cluster that runs elsewhere."""
    rng = random.Random(seed)
    with _elsewhere(pond, seed, rng, seconds, nodes) as site:
        with timed_guests(site, "drill", rng):
            time.sleep(max(0, site.end - time.monotonic()))
        demand_health(pond)


@contextlib.contextmanager
def _elsewhere(pond: Pond, seed: int, rng: random.Random, seconds: float,
               nodes: int) -> Iterator[Site]:
    copies = tomllib.loads(pond.config.read_text())["cluster"]["copies"]
    pond.recorder.add(Shape(copies, nodes, time.time() - time.monotonic()))
    pond.faults_end = time.monotonic() + seconds
    with contextlib.suppress(Stuck), tempfile.TemporaryDirectory() as folder:
        yield Site(pond, draw_edges(rng), f"load{seed}-", Path(folder), pond.faults_end)


@contextlib.contextmanager
def _working(site: Site, rng: random.Random, imports: bool, *storms: Storms) -> Iterator[None]:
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
                  for n in range(SLEEPERS)]
    operators += [Classroom(site, f"{site.prefix}class{n}", rng.random())
                  for n in range(CLASSROOMS)]
    operators += [Customer(site, f"{site.prefix}customer", rng.random())]
    operators += [Reader(site, f"{site.prefix}reader{n}", rng.random()) for n in range(READERS)]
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
        demand_tidy(site.pond, [*site.prefixes(), *[IMPORTING] * imports], ended)
    finally:
        site.calm.set()
        site.over.set()
        for storm in storms:
            storm.wanted = False
        for operator in operators:
            operator.join()
        for desk in desks:
            desk.stop()


@contextlib.contextmanager
def _storming(pond: Pond, storms: list[Storms]) -> Iterator[None]:
    demand_health(pond)
    for storm in storms:
        storm.start()
    try:
        yield
        demand(pond, "every storm ends", lambda: not any(storm.is_alive() for storm in storms))
    finally:
        for storm in storms:
            storm.wanted = False
            storm.join()


def _options(plan: Plan, pond: DevPond, shape: Shape, rng: random.Random) -> list[str]:
    """Of `dev up`. Usually, logs wrap in seconds and pools need the cleaner within a minute."""
    pool = shape.copies * (64 + plan.storm * BYTES_A_DESKTOP // shape.nodes // 2**20)
    scale = 1 + plan.storm // 50
    if plan.full_size:
        line = pond.line(*f"bench size --desktops {plan.storm} --seconds {FULL_BOOT}".split())
        words = subprocess.run(line, capture_output=True, text=True, check=True).stdout.split()
        size = dict(zip(words[::2], words[1::2]))
        return f"""--hosts {max(GUESTS_HOSTS, int(size["--hosts"]))} --managers 2 --etcd 3
            --log-size {size["--log-size"]} --pool-size {pool}M --host-memory 512M
            --host-cache {CACHE_BYTES}""".split()
    options = OPTIONS if plan.timed else f"""--hosts {GUESTS_HOSTS} --managers 2 --etcd 3
        --log-size {scale * rng.choice([4, 8, 16])}M --pool-size {pool}M
        --destage-limit {scale * rng.choice([0, 0, 8])}M --node-cache {rng.choice(["1M", "32M"])}
        --host-memory {scale * rng.choice([16, 64])}M --repair-delay {rng.choice(["3s", "75s"])}
        {"" if plan.upgrade_from else "--cold-after 2s"}
        """.split()
    return [*options, "--drives", str(rng.choice([1, 2, 2])), "--host-cache", str(CACHE_BYTES)]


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
