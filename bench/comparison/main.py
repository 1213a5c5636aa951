"""Measures Millpond beside its peers, in alternating runs, and draws the results."""

from __future__ import annotations

import argparse
import os
import platform
import signal
import sys
import time
from functools import partial
from pathlib import Path
from typing import Callable

from .results import Results, Run
from .rows import Metrics, Row, Settings, all_rows
from .stores import Ceph, Millpond, Store
from .tools import EARLIER, MIB, REPOSITORY, Failure, build, build_floor, commit_of

PEERS = ["head", *EARLIER, "ceph", "floor", "disk"]

# Gives the way to measure a row on one peer, if there is one.
Peer = Callable[[Row], Callable[[], Metrics] | None]


def kind_of(row: Row) -> str:
    return row.name.partition(":")[0]


def parse_arguments() -> argparse.Namespace:
    kinds = [kind_of(row) for row in all_rows([1])]
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    add = parser.add_argument
    add("folder", nargs="?", type=Path, help="holds floor.cc and ceph-cluster, for those peers")
    add("--rows", nargs="+", choices=kinds, default=kinds, metavar="ROW", help=", ".join(kinds))
    add("--peers", nargs="+", choices=PEERS, default=PEERS, metavar="PEER", help=", ".join(PEERS))
    add("--rounds", type=int, default=3, help="runs of each row on each peer (3)")
    add("--desktops", nargs="+", type=int, default=[600, 1800], help="storm sizes (600 1800)")
    add("--seconds", type=int, default=30, help="of each timed run (30)")
    add("--aged", default="8M", help="scattered over each aged desktop (8M)")
    add("--data-mib", type=int, default=4096, help="for sequential and uncached rows (4096)")
    add("--written-mib", type=int, default=9216, help="of each pool, written beforehand (9216)")
    add("--ceph-osds", type=int, default=6, help="each takes $OSD_SIZE_MIB of the disk (6)")
    add("--ceph-order", type=int, default=12, help="cloned images have 2^N-byte objects (12)")
    add("--build", type=Path, help="use this build folder's programs instead of building HEAD")
    add("--scratch", type=Path, default=Path("/var/tmp/millpond-compare"), help="on the test disk")
    add("--out", type=Path, default=REPOSITORY / "build" / "comparison", help="for the results")
    add("--redraw", action="store_true", help="measure nothing; draw the results that are in --out")
    arguments = parser.parse_args()
    if not (arguments.folder or arguments.redraw) and {"ceph", "floor"} & set(arguments.peers):
        parser.error("ceph and floor need the folder; or leave them out with --peers")
    return arguments


def prepare(name: str, arguments: argparse.Namespace, settings: Settings) -> Peer:
    """Builds what the peer needs."""

    def from_head(target: str) -> Path:
        if arguments.build:
            return Path(arguments.build, target).resolve()
        return build("HEAD", target, settings.scratch)

    if name == "disk":
        return lambda row: partial(row.disk, settings) if row.disk else None
    if name == "floor":
        program = build_floor(arguments.folder / "floor.cc", settings.scratch)
        return lambda row: partial(row.floor, settings, program) if row.floor else None
    store: Store
    scratch = settings.scratch
    if name == "ceph":
        script, driver = arguments.folder / "ceph-cluster", from_head("rbd-storm")
        store = Ceph(script, driver, scratch, arguments.ceph_osds, arguments.ceph_order)
    else:
        earlier = EARLIER.get(name)
        binary = build(earlier, "millpond", scratch) if earlier else from_head("millpond")
        store = Millpond(binary, scratch, arguments.written_mib * MIB)
    return lambda row: partial(row.store, settings, store)


def describe(arguments: argparse.Namespace) -> dict[str, str]:
    about = {
        "command": " ".join(sys.argv),
        "date": time.strftime("%F %T UTC", time.gmtime()),
        "machine": f"{len(os.sched_getaffinity(0))} cores, Linux {platform.release()}",
        "head": f"the build in {arguments.build}" if arguments.build else commit_of("HEAD"),
    }
    return about | {name: commit_of(EARLIER[name]) for name in arguments.peers if name in EARLIER}


def measure(arguments: argparse.Namespace, file: Path) -> Results:
    scratch = arguments.scratch.resolve()
    scratch.mkdir(parents=True, exist_ok=True)
    settings = Settings(scratch, arguments.seconds, arguments.aged, arguments.data_mib * MIB)
    results = Results(describe(arguments))
    print("building", file=sys.stderr)
    peers = [(name, prepare(name, arguments, settings)) for name in arguments.peers]
    for row in (row for row in all_rows(arguments.desktops) if kind_of(row) in arguments.rows):
        # A machine's speed drifts, so the peers take turns.
        for name, peer in peers * arguments.rounds:
            way = peer(row)
            if way is None:
                continue
            run = Run(row.name, name)
            try:
                run.metrics = way()
            except Failure as failure:
                run.error = str(failure)
            figures = "; ".join(f"{metric} {value:.5g}" for metric, value in run.metrics.items())
            print(f"{row.name} on {name}: {run.error or figures}", file=sys.stderr)
            results.runs.append(run)
            results.save(file)
    return results


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that clusters are stopped
    arguments.out.mkdir(parents=True, exist_ok=True)
    file = arguments.out / "results.json"
    try:
        results = Results.load(file) if arguments.redraw else measure(arguments, file)
    except (Failure, OSError, KeyboardInterrupt) as failure:
        print(f"compare: {str(failure) or 'interrupted'}", file=sys.stderr)
        return 1
    print(results.table())
    try:
        results.plot(arguments.out)
    except ModuleNotFoundError:
        print("compare: for plots, install python3-matplotlib and use --redraw", file=sys.stderr)
    print(f"the results are in {arguments.out}", file=sys.stderr)
    return 1 if any(run.error for run in results.runs) else 0
