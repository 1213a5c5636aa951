"""Groups of guests on a cluster on this machine, and what each of them got."""

from __future__ import annotations

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from typing import Any, Callable

from procfs import task
from scratch_cluster import BUILD, KIB, MIB, Cluster

COPIES = 2
DISKS_PER_PROCESS = 2500
READ_SPAN = 64 * MIB


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def jain(values: list[float]) -> float:
    return sum(values) ** 2 / len(values) / sum(value * value for value in values)


@dataclass
class Group:
    """Like guests. `rate` is in requests a second for each; zero means as fast as they finish."""

    name: str
    count: int
    request_bytes: int = 4 * KIB
    depth: int = 1
    rate: float = 0
    reads: bool = False
    side_reads: float = 0  # a second, on the connection that also carries the writes
    active: range = range(10**6)  # the seconds in which it asks
    disks: list[str] = field(default_factory=list)
    uris: list[str] = field(default_factory=list)
    results: list[Any] = field(default_factory=list)

    def bytes_by_disk(self) -> list[float]:
        return [total for result in self.results for total in result["bytes_by_disk"]]

    def mib_by_second(self) -> list[float]:
        return [sum(parts) / MIB for parts in zip(*(r["bytes_by_second"] for r in self.results))]

    def p99_by_second(self) -> list[float]:
        return [max(parts) for parts in zip(*(r["p99_ms_by_second"] for r in self.results))]

    def worst(self, figure: str) -> float:
        return float(max(result[figure] for result in self.results))


class Trial:
    """One cluster, and one run of guests on it: first to warm up, and then measured."""

    def __init__(self, options: argparse.Namespace, cluster: Cluster, capped: bool = True) -> None:
        self.options, self.cluster = options, cluster
        self.hosts: int = options.hosts
        self.speed: float = options.destage_mib * MIB * options.nodes / COPIES
        self.groups: list[Group] = []
        self.pool_written = 0
        self.memory: dict[str, list[int]] = {}
        pool_mib = options.destage_mib * (options.warmup + options.seconds + 60) * 3 // 2
        cluster.up(nodes=options.nodes, hosts=options.hosts, log_size=f"{options.log_mib}M",
                   pool_size=f"{max(pool_mib, 16384)}M", node_cache="64M",
                   destage_limit=f"{options.destage_mib * capped}M",
                   host_memory=f"{options.memory_mib}M")

    def cli(self, *words: object) -> str:
        return self.cluster.cli(*words).stdout

    def milliseconds(self, *words: object) -> float:
        start = now()
        self.cli(*words)
        return (now() - start) * 1000

    def make_image(self) -> None:
        with tempfile.NamedTemporaryFile() as image:
            image.write(os.urandom(READ_SPAN))
            image.flush()
            self.cli("disk", "import", "image", image.name)
        self.cli("disk", "resize", "image", "--size=64G")
        self.cli("snapshot", "create", "image@gold")

    def add(self, groups: list[Group], host_of: Callable[[int], int]) -> None:
        if not self.groups:
            self.make_image()
        for group in groups:
            if ":" in group.name:
                self.cli("image", "offer", "image@gold", "--all")
            self.cli("clone", "image@gold", group.name, "--count", group.count)
            group.disks = [f"{group.name}-{i + 1:04}" for i in range(group.count)]
            uris: dict[str, str] = {}
            for host in range(self.hosts):
                if names := [d for i, d in enumerate(group.disks) if host_of(i) == host]:
                    attached = self.cli("disk", "attach", *names, "--host", f"host{host}")
                    uris.update(zip(names, attached.split()))
            group.uris = [uris[disk] for disk in group.disks]
        self.groups = groups

    def launch(self, group: Group, uris: list[str], start: float) -> subprocess.Popen[str]:
        command = [str(BUILD / "overload-guests"), f"--start={start}",
                   f"--warmup={self.options.warmup}", f"--seconds={self.options.seconds}",
                   f"--request-bytes={group.request_bytes}", f"--depth={group.depth}",
                   f"--side-reads={group.side_reads}", f"--from={group.active.start}",
                   f"--until={group.active.stop}",
                   f"--rate={group.rate}", f"--read-span={READ_SPAN if group.reads else 0}"]
        with tempfile.TemporaryFile("w+") as listing:
            listing.write("\n".join(uris))
            listing.seek(0)
            return subprocess.Popen(command, stdin=listing, stdout=subprocess.PIPE, text=True)

    def sample(self) -> int:
        """Notes each role's largest process, and returns the bytes written to all pools."""
        largest: dict[str, int] = {}
        for process in filter(lambda each: each["pid"], self.cluster.processes().values()):
            mib = task(process["pid"]).resident_bytes // MIB
            largest[process["role"]] = max(largest.get(process["role"], 0), mib)
        for role, mib in largest.items():
            self.memory.setdefault(role, []).append(mib)
        nodes = self.cluster.json("status")["nodes"]
        return sum(node["pool_device_written_bytes"] for node in nodes)

    def run(self, warming: Callable[[], None] | None = None,
            measuring: Callable[[], None] | None = None, start: float = 0) -> None:
        start = start or now() + 2 + sum(group.count for group in self.groups) / 1000
        for group in self.groups:
            group.results.clear()
        running = [(group, self.launch(group, group.uris[at:at + DISKS_PER_PROCESS], start))
                   for group in self.groups for at in range(0, group.count, DISKS_PER_PROCESS)]
        try:
            for offset, action in ((1, warming), (self.options.warmup, measuring),
                                   (self.options.warmup + self.options.seconds, None)):
                time.sleep(max(0, start + offset - now()))
                self.pool_written = self.sample() - (0 if offset <= self.options.warmup
                                                     else self.pool_written)
                if action:
                    action()
            for group, process in running:
                output = process.communicate()[0]
                if process.returncode != 0:
                    raise SystemExit(f"a guest of group {group.name} got an error")
                group.results.append(json.loads(output))
                if wrong := group.results[-1]["wrong"]:
                    raise SystemExit(f"group {group.name} read back {wrong} wrong writes")
        finally:
            for _, process in running:
                process.kill()

    def report(self) -> None:
        options = self.options
        print(f"{'group':10} {'disks':>6} {'KiB':>5} {'depth':>5} {'KiB/s each':>11} "
              f"{'p50 ms':>9} {'p99 ms':>9}")
        for group in self.groups:
            each = statistics.mean(group.bytes_by_disk()) / options.seconds / KIB
            print(f"{group.name:10} {group.count:6} {group.request_bytes // KIB:5} {group.depth:5} "
                  f"{each:11.1f} {group.worst('p50_ms'):9.2f} {group.worst('p99_ms'):9.2f}")
        results = [result for group in self.groups if not group.reads for result in group.results]
        writers = [group.mib_by_second() for group in self.groups if not group.reads]
        seconds = [sum(parts) for parts in zip(*writers)]
        measured = seconds[options.warmup:]
        mean = statistics.mean(measured)
        print("MiB written each second:", *(f"{mib:.0f}" for mib in seconds))
        print(f"mean {mean:.1f} MiB/s; seconds from {min(measured) / mean - 1:+.0%} to "
              f"{max(measured) / mean - 1:+.0%} of it (target: within 25%)")
        cap = options.destage_mib * MIB * options.nodes * options.seconds
        laps = sum(seconds) * COPIES / options.nodes / options.log_mib
        print(f"pools written at {self.pool_written / cap:.0%} of their cap (target: 90%); "
              f"guests wrote {laps:.1f} times the logs")
        print("largest process in MiB, at the start, once warm and at the end:", self.memory)
        print(f"{sum(result['checked'] for result in results)} writes read back, all right")
