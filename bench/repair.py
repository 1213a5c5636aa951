#!/usr/bin/python3
"""A boot storm's p99 before, during and after the repair of a node that is down throughout."""

from __future__ import annotations

import argparse
import re
import statistics
import sys
from collections import defaultdict

from followed_storm import follow_storm
from scratch_cluster import BUILD, MIB, Cluster, scratch_cluster

SECOND = re.compile(r"(\d+) s +\d+ writes, p99 +([\d.]+) ms +\d+ reads, p99 +([\d.]+) ms")
KILL_AT = 12
REPAIR_DELAY = 6
SECONDS = 40


class Watch:
    """Kills the node, and sorts the storm's seconds by the phase of the repair."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.phases: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self.degraded = self.most = 0

    def on_progress(self, line: str) -> None:
        second = SECOND.search(line)
        if second is None:
            return
        if int(second[1]) == KILL_AT:
            self.cluster.kill("node3")
        # The node's death is not its repair.
        if not KILL_AT + 2 < int(second[1]) <= SECONDS:
            return
        was_degraded, self.degraded = self.degraded, self.cluster.status()["pool"]["degraded_bytes"]
        self.most = max(self.most, self.degraded)
        phase = "before" if self.degraded == self.most else "during" if was_degraded else "after"
        self.phases[phase].append((float(second[2]), float(second[3])))

    def report(self) -> None:
        mib = self.most // MIB
        print(f"{mib} MiB to repair. Each second's p99 in ms: the median, and the worst")
        for phase, seconds in self.phases.items():
            writes, reads = (f"{statistics.median(p):.1f}, {max(p):.1f}" for p in zip(*seconds))
            print(f"{phase:6} {len(seconds):2} s   writes {writes}   reads {reads}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=10, help="with 30 desktops each")
    hosts = parser.parse_args().hosts
    with scratch_cluster() as cluster:
        cluster.up(nodes=4, hosts=hosts, log_size="512M", repair_delay=f"{REPAIR_DELAY}s")
        size = ["--desktops", str(30 * hosts), "--seconds", str(SECONDS)]
        command = [str(BUILD / "millpond"), "bench", "storm", *size]
        watch = Watch(cluster)
        ended = follow_storm(command, cluster.env, watch.on_progress)
        watch.report()
        if ended.returncode != 0:
            sys.exit(f"the storm failed, or read a wrong byte: {ended.stderr}")


if __name__ == "__main__":
    main()
