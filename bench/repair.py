#!/usr/bin/python3
"""A boot storm's p99 before, during and after the repair of a node that is down throughout."""

from __future__ import annotations

import argparse
import re
import statistics
import subprocess
import sys
from collections import defaultdict
from typing import Iterable

from scratch_cluster import BUILD, MIB, Cluster, scratch_cluster

SECOND = re.compile(r"(\d+) s +\d+ writes, p99 +([\d.]+) ms +\d+ reads, p99 +([\d.]+) ms")
KILL_AT = 12
REPAIR_DELAY = 6
SECONDS = 40


def report(cluster: Cluster, progress: Iterable[str]) -> None:
    phases = defaultdict(list)
    degraded = most = 0
    for second in filter(None, map(SECOND.search, progress)):
        if int(second[1]) == KILL_AT:
            cluster.kill("node3")
        # The node's death is not its repair.
        if not KILL_AT + 2 < int(second[1]) <= SECONDS:
            continue
        was_degraded, degraded = degraded, cluster.status()["pool"]["degraded_bytes"]
        most = max(most, degraded)
        phase = "before" if degraded == most else "during" if was_degraded else "after"
        phases[phase].append((float(second[2]), float(second[3])))
    print(f"{most // MIB} MiB to repair. Each second's p99 in ms: the median, and the worst")
    for phase, seconds in phases.items():
        writes, reads = (f"{statistics.median(p99):.1f}, {max(p99):.1f}" for p99 in zip(*seconds))
        print(f"{phase:6} {len(seconds):2} s   writes {writes}   reads {reads}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=10, help="with 30 desktops each")
    hosts = parser.parse_args().hosts
    with scratch_cluster() as cluster:
        cluster.up(nodes=4, hosts=hosts, log_size="512M", repair_delay=f"{REPAIR_DELAY}s")
        size = ["--desktops", str(30 * hosts), "--seconds", str(SECONDS)]
        command = [str(BUILD / "millpond"), "bench", "storm", *size]
        with subprocess.Popen(
            command, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as storm:
            assert storm.stderr is not None
            report(cluster, storm.stderr)
        if storm.returncode != 0:
            sys.exit("the storm failed, or read a wrong byte")


if __name__ == "__main__":
    main()
