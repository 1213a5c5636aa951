"""A storm, and one fault or one kind of background work that begins --warmup seconds into it."""

from __future__ import annotations

import argparse
import json
import math
import os
import statistics
import subprocess
import time
from typing import Any, Callable

from scratch_cluster import MIB, Cluster
from squeeze import Squeeze

VICTIM = "node0"
SET_UP_SECONDS = 8
LEFT_OUT_SECONDS = 3  # in which the desktops begin
DESKTOP_MIB = 0.41  # a second, into the logs
DESTAGE_BEGINS_AT = 0.2  # of a log
OLD_DATA_MIB = 1024


def start(options: argparse.Namespace, cluster: Cluster, repair_delay: str = "1h") -> Cluster:
    cluster.up(nodes=options.nodes + 1, hosts=math.ceil(options.desktops / 30),
               log_size=f"{options.log_mib}M", node_cache="256M", host_cache=0, commit_memory=True,
               host_memory=f"{options.memory_mib}M", repair_delay=repair_delay)
    return cluster


def wait_to_be_named(cluster: Cluster, deadline: float) -> None:
    began = time.time()
    while time.time() < deadline:
        if named := [p["what"] for p in cluster.status()["problems"] if VICTIM in p["what"]]:
            return print(f"after {time.time() - began:.0f} s (15): {named[0][:70]}")
        time.sleep(1)
    print("status did not name it")


def print_change(kind: str, before: list[Any], after: list[Any]) -> None:
    def figures(seconds: list[Any]) -> str:
        p99s = [second["p99_ms"] for second in seconds]
        return (f"{statistics.mean(second['count'] for second in seconds):.0f}/s, p99 "
                f"{statistics.median(p99s):.1f}, worst {max(p99s):.1f}, "
                f"longest {max(second['max_ms'] for second in seconds):.0f}")

    print(f"{kind}: {figures(before)} -> {figures(after)}")


def storm(options: argparse.Namespace, cluster: Cluster, event: Callable[[], object],
          is_fault: bool = False) -> None:
    """Prints the median second's p99, the worst second's, and the longest request, in ms."""
    begins, seconds = int(time.time()) + SET_UP_SECONDS, options.warmup + options.seconds
    command = [cluster.program, "bench", "storm", "--json", "--keep", "--images=3", "--clones=0",
               "--snapshots=0", f"--desktops={options.desktops}", f"--seconds={seconds}",
               f"--start-at={begins}"]
    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as client:
        try:
            time.sleep(max(0, begins + options.warmup - time.time()))
            event()
            if is_fault:
                wait_to_be_named(cluster, begins + seconds)
            time.sleep(max(0, begins + seconds - 1 - time.time()))
            print(cluster.cli("slow").stdout)
            report = json.loads(client.communicate()[0])
        finally:
            client.kill()
    for kind in ("writes", "reads"):
        timeline = [second[kind] for second in report["timeline"][:seconds]]
        print_change(kind, timeline[LEFT_OUT_SECONDS:options.warmup], timeline[options.warmup:])
    print("writes' p99:", *(f"{each['writes']['p99_ms']:.0f}" for each in report["timeline"]))
    if not report["right"] or client.returncode != 0:
        raise SystemExit(f"the storm failed: {report['tally']['failures']}")


def calm(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """A storm in which nothing happens, to compare the rest with."""
    storm(options, start(options, squeeze.cluster), lambda: None)


def killed(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """A node is killed in a storm, and its copies are rebuilt."""
    cluster = start(options, squeeze.cluster, repair_delay="3s")
    storm(options, cluster, lambda: cluster.kill(VICTIM), is_fault=True)


def frozen(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """It is frozen instead. To the others that is the same as a loss of power."""
    cluster = start(options, squeeze.cluster, repair_delay="3s")
    storm(options, cluster, lambda: cluster.freeze(VICTIM), is_fault=True)
    cluster.kill(VICTIM)


def cut_off(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """No host can reach it."""
    cluster = start(options, squeeze.cluster, repair_delay="3s")
    storm(options, cluster, lambda: squeeze.lose(VICTIM, 100), is_fault=True)


def lossy(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """It loses 2% of its packets."""
    storm(options, start(options, squeeze.cluster), lambda: squeeze.lose(VICTIM, 2), is_fault=True)


def slow_link(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """Its link falls to --limit-mib."""
    storm(options, start(options, squeeze.cluster),
          lambda: squeeze.link(VICTIM, options.limit_mib), is_fault=True)


def slow_drive(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """Its drive falls to --limit-mib."""
    storm(options, start(options, squeeze.cluster),
          lambda: squeeze.drive(VICTIM, options.limit_mib), is_fault=True)


def destage(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """The logs are sized so that destage begins after --warmup seconds."""
    intake = options.desktops * DESKTOP_MIB / (options.nodes + 1)
    options.log_mib = round(intake * options.warmup / DESTAGE_BEGINS_AT)
    storm(options, start(options, squeeze.cluster), lambda: None)


def write_snapshots(cluster: Cluster, count: int) -> list[str]:
    """Each overwrites half of the one before, so removing them leaves segments half dead."""
    cluster.create("old", "1G")
    client, length = cluster.open(cluster.attach("old")), OLD_DATA_MIB * MIB // count
    for i in range(count):
        client.pwrite(os.urandom(length), i * length // 2)
        cluster.cli("snapshot", "create", f"old@{i}")
    client.shutdown()
    cluster.cli("disk", "detach", "old")
    return [f"old@{i}" for i in range(count)]


def repair(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """A node died before the storm, and is rebuilt during it."""
    cluster = start(options, squeeze.cluster)
    write_snapshots(cluster, 32)
    cluster.kill(VICTIM)
    storm(options, cluster, lambda: cluster.cli("node", "remove", VICTIM))
    print("health afterwards:", cluster.status()["health"])


def removal(options: argparse.Namespace, squeeze: Squeeze) -> None:
    """256 snapshots are removed during the storm, and the cleaner frees their space."""
    cluster = start(options, squeeze.cluster)
    snapshots = write_snapshots(cluster, 256)
    storm(options, cluster, lambda: cluster.cli("snapshot", "rm", *snapshots))
    print(*(line for line in cluster.cli("status").stdout.splitlines() if "cleaned" in line))


SCENARIOS = [calm, killed, frozen, cut_off, lossy, slow_link, slow_drive, destage, repair, removal]
