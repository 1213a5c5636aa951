"""Guests that ask for 1.5 and 3 times what the nodes can carry."""

from __future__ import annotations

import argparse
import statistics
from typing import Callable

from scratch_cluster import KIB, MIB
from squeeze import Squeeze
from trial import Group, Trial, jain

CORES_A_NODE = 0.25
SECONDS_AFTERWARDS = 5


def overload(options: argparse.Namespace, squeeze: Squeeze, limit: Callable[[str], None]) -> None:
    """The best throughput is that of hogs with two writes in flight, or any later one if higher."""
    cluster = squeeze.cluster
    ends = options.warmup + options.seconds
    options.seconds += SECONDS_AFTERWARDS
    trial = Trial(options, cluster, capped=False)
    hogs = Group("hog", 60, 16 * KIB, depth=2, active=range(ends))
    light = Group("light", 30, depth=4, rate=10)
    readers = Group("reader", 30, depth=4, rate=10, reads=True)
    trial.add([hogs, light, readers], lambda i: i % trial.hosts)
    for node in cluster.processes("node"):
        limit(node)
    speeds: list[float] = []
    for load in (None, 1.5, 3):
        if load:
            hogs.depth, hogs.rate = 16, load * speeds[0] * MIB / hogs.count / hogs.request_bytes
        trial.run()
        speeds.append(statistics.mean(hogs.mib_by_second()[options.warmup:ends]))
        writes, reads = (statistics.median(group.p99_by_second()[options.warmup:ends])
                         for group in (light, readers))
        print(f"{load or 'depth 2'}: {speeds[-1]:.1f} MiB/s, Jain {jain(hogs.bytes_by_disk()):.3f} "
              f"(0.98), light disks' p99 {writes:.0f} ms and reads' {reads:.1f} (20); afterwards",
              *(f"{ms:.0f}" for ms in light.p99_by_second()[ends:]))
    moves = sum(cluster.log(host).count("move to the logs") for host in cluster.processes("host"))
    print(f"least of the best: {min(speeds[1:]) / max(speeds):.0%} (95%); called down: "
          f"{cluster.log('manager0').count(' is down')} (0); changes of logs: {moves}")


def short_of_cpu(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """Hogs and light disks, on nodes with a quarter of a core each."""
    overload(options, squeeze, lambda node: squeeze.cpu(node, CORES_A_NODE))


def short_of_drive(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """Likewise, on drives that write --limit-mib."""
    overload(options, squeeze, lambda node: squeeze.drive(node, options.limit_mib))


def short_of_link(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """Likewise, on links that carry --limit-mib."""
    overload(options, squeeze, lambda node: squeeze.link(node, options.limit_mib))


SCENARIOS = [short_of_cpu, short_of_drive, short_of_link]
