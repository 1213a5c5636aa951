"""Light disks beside a storm that asks far more than the cores can do, and after it."""

from __future__ import annotations

import argparse
import math
import os
import statistics
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from scratch_cluster import MIB, Cluster
from trial import Group, Trial, now

DESKTOPS_A_HOST = 30
DESKTOP_MIB = 0.205  # that one writes in a second
SET_UP_SECONDS = 10
SECONDS_AFTERWARDS = 8
TARGET_MS = 20


def confine(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # it has ended, or is the kernel's
            os.sched_setaffinity(int(thread.name), cores)


def seconds_to_recover(p99s: list[float]) -> int:
    """A second in which nothing was answered has a p99 of zero."""
    return max((i + 1 for i, ms in enumerate(p99s) if not 0 < ms <= TARGET_MS), default=0)


def beside_storm(options: argparse.Namespace, cluster: Cluster, node_cores: int = 0,
                 capped: bool = False) -> None:
    warmup, seconds = options.warmup, options.seconds
    options.hosts = math.ceil(options.desktops / DESKTOPS_A_HOST)
    trial = Trial(options, cluster, capped)
    during = range(warmup + seconds)
    light = Group("light", options.hosts, depth=4, rate=5, active=during)
    readers = Group("reader", options.hosts, depth=4, rate=10, reads=True, active=during)
    later = Group("later", options.hosts, depth=4, rate=5, active=range(len(during), 10**6))
    trial.add([light, readers, later], lambda i: i)
    if node_cores:
        cores = sorted(os.sched_getaffinity(0))
        for each in [*cluster.processes().values(), {"pid": os.getpid(), "role": "client"}]:
            is_node = each["role"] == "node"
            confine(each["pid"], cores[:node_cores] if is_node else cores[node_cores:])
    begins = int(time.time()) + SET_UP_SECONDS
    command = [cluster.program, "bench", "storm", "--images=1", "--clones=0", "--snapshots=0",
               f"--desktops={options.desktops}", f"--seconds={len(during) + 5}",
               f"--start-at={begins}"]
    with subprocess.Popen(command, env=cluster.env, stderr=subprocess.DEVNULL) as storm:

        def watch() -> None:
            before = cluster.status()["totals"]
            time.sleep(max(0, begins + len(during) - time.time()))
            if storm.poll() is not None:
                raise SystemExit("the storm failed")
            storm.kill()
            after = cluster.status()["totals"]
            print(cluster.cli("slow", "--count=1").stdout)
            got = (after["written_bytes"] - before["written_bytes"]) / seconds / MIB
            print(f"the storm asked {options.desktops * DESKTOP_MIB:.0f} MiB/s, and got {got:.0f}")

        try:
            options.seconds += SECONDS_AFTERWARDS
            trial.run(measuring=watch, start=now() + begins - time.time())
        finally:
            storm.kill()
    afterwards = later.p99_by_second()[len(during):]
    by_second = light.p99_by_second()[:len(during)]
    print("light disks' p99 of writes each second:", *(f"{ms:.0f}" for ms in by_second),
          "and afterwards", *(f"{ms:.0f}" for ms in afterwards))
    print(f"light disks, in ms: writes' p50 {light.worst('p50_ms'):.1f}, p99 "
          f"{light.worst('p99_ms'):.1f}, the median second's {statistics.median(by_second):.1f}; "
          f"reads' p99 {readers.worst('p99_ms'):.1f} ({TARGET_MS}); "
          f"recovered in {seconds_to_recover(afterwards)} s (5)")


def busy_nodes(options: argparse.Namespace, cluster: Cluster) -> None:
    """A light disk on each host of a storm, whose nodes share one core."""
    beside_storm(options, cluster, node_cores=1)


def busy_cores(options: argparse.Namespace, cluster: Cluster) -> None:
    """Likewise, with every process on the same cores. Give it 150 desktops for each."""
    beside_storm(options, cluster)


def busy_pools(options: argparse.Namespace, cluster: Cluster) -> None:
    """Likewise, on pools that take --destage-mib. Give it logs that fill in a few seconds."""
    beside_storm(options, cluster, capped=True)


SCENARIOS = [busy_nodes, busy_cores, busy_pools]
