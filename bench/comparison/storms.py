"""Runs a list of storms, each on a new cluster and beside the floor, and prints one table."""

from __future__ import annotations

import argparse
import json
import os
import re
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator, NamedTuple

from procfs import Cores, own_cores

from .conditions import Conditions, add_conditions
from .rows import DESKTOPS_PER_HOST, report_of_storm
from .stores import Ceph, Millpond, Store
from .tools import MIB, REPOSITORY, Failure, build_floor, run
from .vitastor import Vitastor

WORKLOADS = ["synthetic", "unordered", "recorded", "mornings", "old"]
HEADING = ["storm", "write", "read", "lag", "cpu", "cores", "net", "dev", "rest", "fetch", "desk"]
HEADING += ["wait", "asked"]
LEGEND = """\
write, read: p50/p99 ms. lag: the client's p99. cpu: us a request, host/node/client.
cores: idle during the storm/taken by the hypervisor.
net: bytes a guest byte/sent a written. dev: written a written, in the storm/in all. rest: s.
fetch: % of images' reads/times distinct. desk: s to desktop, p50/wait p99. wait: all, p50 s.
asked: requests to nodes that a desktop waited for, if hosts count them."""
# The hosts restart between them.
MORNINGS: dict[str, dict[str, list[str]]] = {
    "mornings": {"": [], "restarted": ["--morning=2"], "patched": ["--morning=3", "--patched"]},
    "old": {"": ["--old"], "fresh clones": ["--morning=2"]},
}
ONLY_FOR_OLD = ("--aged=", "--fill=", "--rewrites=")
DAY_SECONDS = 10  # of quiet before a restart, in which hosts fill their cache files
FLOOR_LOADS: dict[str, list[str]] = {
    "synthetic": [],
    "unordered": ["reads=100", "read_kib=16", "miss=0.8", "cold=0.2"],
}
FLOOR_LINE = re.compile(
    r"write ([\d.]+)/([\d.]+)/\S+ read ([\d.]+)/([\d.]+)/.*node (\S+) host (\S+) client (\S+)"
)


class Storm(NamedTuple):
    workload: str
    desktops: int
    flags: list[str]

    def name(self) -> str:
        return ":".join([self.workload, str(self.desktops), *self.flags]).replace("--", "")


def parse_storm(text: str) -> Storm:
    workload, desktops, *flags = text.split(":")
    if workload not in WORKLOADS:
        raise argparse.ArgumentTypeError(f"{workload} is not one of {', '.join(WORKLOADS)}")
    return Storm(workload, int(desktops), flags)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/storms", description=__doc__)
    add = parser.add_argument
    about = f"one of {', '.join(WORKLOADS)}, and flags of `bench storm`: synthetic:900:--aged=8M"
    add("storms", nargs="+", type=parse_storm, metavar="WORKLOAD:DESKTOPS[:FLAG...]", help=about)
    add("--program", type=Path, default=REPOSITORY / "build/millpond", help="(build/millpond)")
    add("--client", type=Path, help="another build of it, to drive the storms")
    add("--floor", type=Path, help="the floor's source; without it there is no floor")
    add("--seconds", type=int, default=10, help="of each storm (10)")
    add("--dev-up", default="", metavar="FLAGS", help="to replace those from `bench size`")
    add_conditions(parser)
    add("--written-mib", type=int, default=0, help="of each pool, written beforehand (0)")
    add("--ceph", type=Path, metavar="SCRIPT", help="storm its cluster; --program is rbd-storm")
    add("--ceph-order", type=int, default=14, help="objects have 2^N bytes (14)")
    add("--vitastor", action="store_true", help="storm that; --program is vitastor-storm")
    add("--osds", type=int, default=6, help="of Ceph or Vitastor (6)")
    add("--scratch", type=Path, default=os.environ.get("TMPDIR", "/var/tmp"), help="for all files")
    add("--out", type=Path, help="a file for the whole reports, one to a line")
    arguments = parser.parse_args()
    if arguments.ceph and arguments.tls:
        parser.error("Ceph's script decides whether it encrypts: leave out --tls")
    return arguments


def cell(*values: float) -> str:
    return "/".join(f"{value:.0f}" if value >= 10 else f"{value:.2g}" for value in values)


def row_of(name: str, report: Any) -> list[str]:
    tally = report["tally"]
    cpu = {role: used["cpu_us_per_request"] for role, used in report["roles"].items()}
    writes, reads = tally["latencies"]["writes"], tally["latencies"]["reads"]
    row = [
        name,
        cell(writes["p50_ms"], writes["p99_ms"]),
        cell(reads["p50_ms"], reads["p99_ms"]),
        cell(tally["lag"]["p99_ms"]),
        cell(cpu.get("host", 0), cpu.get("node", cpu.get("osd", 0)), cpu["client"]),
        cell(report["idle_cores"], report["stolen_cores"]),
        cell(report["network_per_guest_byte"], report["sent_per_written"]),
        cell(report["device_writes_per_written"], report["write_amplification"]),
        cell(report.get("settle_seconds", 0)),
        cell(100 * report["fetched_share"]) + f"/{report['fetched_per_needed']:.2f}",
    ]
    if tally["wait"]["count"] > 0:
        up, waited = tally["time_to_desktop"]["p50_ms"], tally["wait_to_desktop"]["p99_ms"]
        row += [cell(up / 1000, waited / 1000), f"{tally['wait']['p50_ms'] / 1000:.2f}"]
        row.append(cell(report.get("node_reads", 0) / report["desktops"]))
    if report.get("old"):
        row.append(f"{report['pool_percent']}% full")
    if tally["never_issued"] > 0:
        row.append("overloaded")
    if tally["failures"]["count"] > 0:
        row.append(f"{tally['failures']['count']} commands FAILED")
    return row


def nearest_load(report: Any, desktops: int) -> list[str]:
    """The floor replays nothing, so it gets a replay's mean rates, sizes and misses."""
    kib = report["tally"]["read_bytes"] / report["tally"]["latencies"]["reads"]["count"] / 1024
    return [
        f"reads={report['reads_per_second'] / desktops}",
        f"writes={report['writes_per_second'] / desktops}",
        f"read_kib={min(64, round(kib))}",
        f"miss={min(1, report['fetched_share'])}",
    ]


def floor_row(floor: Path, seconds: int, report: Any) -> list[str]:
    desktops = max(1, report["desktops"] // DESKTOPS_PER_HOST) * DESKTOPS_PER_HOST
    load = FLOOR_LOADS.get(report["workload"], nearest_load(report, desktops))
    said = run(floor, floor.parent, desktops, seconds, *load)
    if not (found := FLOOR_LINE.search(said)):
        raise Failure(f"the floor said {said}")
    *latencies, node, host, client = map(float, found.groups())
    return [" floor", cell(*latencies[:2]), cell(*latencies[2:]), "", cell(host, node, client)]


def reports_of(
    storm: Storm, store: Store, conditions: Conditions, seconds: int
) -> Iterator[tuple[str, Any]]:
    samples: list[tuple[float, Cores]] = []

    def follow(progress: str) -> None:
        if progress.startswith(("storm: booting", "storm: detaching the desktops")):
            samples.append((time.monotonic(), own_cores()))
        if progress.startswith("storm: attaching the desktops"):
            conditions.cap_links()
        elif progress.startswith("storm: detaching the desktops"):
            conditions.lift_caps()

    def storm_with(flags: list[str]) -> Any:
        report = report_of_storm(store, flags, follow)
        (began, before), (ended, after) = samples[-2:]
        idle, stolen = ((last - first) / (ended - began) for first, last in zip(before, after))
        return report | {"idle_cores": idle, "stolen_cores": stolen}

    workload = "recorded" if storm.workload in MORNINGS else storm.workload
    size = [f"--workload={workload}", f"--desktops={storm.desktops}", f"--seconds={seconds}"]
    sizing = ("--aged=", "--images=", "--seconds=", "--log-wraps=", "--old", "--desktops-per-host=")
    own = [flag for flag in storm.flags if not flag.startswith("--log-wraps=")]
    if any(flag.startswith("--seconds=") for flag in storm.flags):
        size.pop()
    sized = size + [flag for flag in storm.flags if flag.startswith(sizing)]
    # Its space is mostly untouched parts of objects, and it has no cleaner that a full pool slows.
    if isinstance(store, Vitastor) and not any(flag.startswith("--fill=") for flag in own):
        own += ["--fill=0"] * (storm.workload == "old")
    with store.running(sized + ["--old"] * (storm.workload == "old")):
        if storm.workload not in MORNINGS:
            yield storm.name(), storm_with([*size, *own, "--keep"])
            return
        for name, morning in MORNINGS[storm.workload].items():
            if name and storm.workload == "old":
                own = [flag for flag in own if not flag.startswith(ONLY_FOR_OLD)]
            elif name:
                time.sleep(DAY_SECONDS)
            if name:
                store.restart_hosts()
            flags = [*size, *own, *morning, "--seed=1", "--keep-images"]
            yield f" {name}" if name else storm.name(), storm_with(flags)


def measure(arguments: argparse.Namespace, scratch: Path) -> Iterator[list[str]]:
    floor = build_floor(arguments.floor, scratch) if arguments.floor else None
    program = arguments.program.resolve()
    written, layout = arguments.written_mib * MIB, arguments.dev_up.split()
    store: Store = Millpond(program, scratch, written, layout, arguments.client)
    if arguments.ceph:
        store = Ceph(arguments.ceph, program, scratch, arguments.osds, arguments.ceph_order)
    if arguments.vitastor:
        store = Vitastor(scratch, written, arguments.osds, program)
    conditions = Conditions(arguments, store)
    for storm in arguments.storms:
        try:
            for name, report in reports_of(storm, store, conditions, arguments.seconds):
                if arguments.out:
                    with arguments.out.open("a") as out:
                        print(json.dumps(report), file=out)
                yield row_of(name, report)
            if floor:
                yield floor_row(floor, min(8, arguments.seconds), report)
        except Failure as failure:
            print(failure, file=sys.stderr)
            yield [storm.name(), *[""] * (len(HEADING) - 1), f"FAILED: {str(failure)[-150:]}"]


def table(rows: list[list[str]]) -> str:
    widths = [max(len(row[i]) for row in rows if i < len(row)) for i in range(len(HEADING))]
    return "\n".join(" ".join(map(str.ljust, row, [*widths, 0, 0, 0])).rstrip() for row in rows)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that clusters are stopped
    rows = [HEADING]
    with tempfile.TemporaryDirectory(prefix="storms.", dir=arguments.scratch) as scratch:
        for row in measure(arguments, Path(scratch)):
            print(*row, file=sys.stderr)
            rows.append(row)
    print(LEGEND, table(rows), sep="\n")
    return 1 if any("FAILED" in row[-1] for row in rows) else 0
