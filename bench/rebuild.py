#!/usr/bin/python3
"""Fills a pool through clones, loses its fullest node, and says whether that is rebuilt."""

from __future__ import annotations

import argparse
import random
import signal
import sys
import time

from scratch_cluster import KIB, MIB, Cluster, assert_same, scratch_cluster

PIECE = 128 * KIB
DISKS_PER_HOST = 2
REBUILD_SECONDS = 60


def piece_of(disk: str, number: int) -> bytes:
    return random.Random(f"{disk} {number}").randbytes(PIECE)


def fill(cluster: Cluster, disks: list[str], pieces: int) -> None:
    cluster.create("gold", "4G")
    cluster.cli("snapshot", "create", "gold@v1")
    cluster.cli("clone", "gold@v1", "desk", "--count", len(disks))
    clients = {d: cluster.open(d, f"host{n // DISKS_PER_HOST}") for n, d in enumerate(disks)}
    # Gently, as desktops write: a log that is two thirds full makes hosts spread their data.
    for number in range(pieces):
        due = time.monotonic() + 0.2
        for disk, client in clients.items():
            client.pwrite(piece_of(disk, number), number * PIECE)
        time.sleep(max(0, due - time.monotonic()))
    for client in clients.values():
        client.shutdown()
    cluster.cli("disk", "detach", *disks)
    time.sleep(3)


def use_of_nodes(cluster: Cluster) -> dict[str, int]:
    return {node["name"]: node["pool"]["used_bytes"] for node in cluster.status()["nodes"]}


def upgrade(cluster: Cluster, program: str) -> None:
    """Not the nodes: one that restarts while its partner is down cannot vouch for its copies."""
    names = [*cluster.processes("manager"), *cluster.processes("host")]
    cluster.kill(*names, number=signal.SIGTERM)
    cluster.program = program
    cluster.start(*names)


def says(cluster: Cluster, words: str) -> bool:
    return any(words in problem["what"] for problem in cluster.status()["problems"])


def await_rebuild(cluster: Cluster) -> bool:
    began = time.monotonic()
    time.sleep(3)
    while says(cluster, "of copies"):
        if time.monotonic() > began + REBUILD_SECONDS:
            missing = cluster.status()["pool"]["degraded_bytes"]
            print(f"{missing / MIB:.0f} MiB are not rebuilt after {REBUILD_SECONDS} s")
            return False
        time.sleep(0.5)
    print(f"rebuilt after {time.monotonic() - began:.0f} s")
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--fill", type=float, default=0.55, help="of the pool's capacity")
    parser.add_argument("--pool-size", default="128M")
    parser.add_argument("--written-by", help="an older program, which is upgraded after the loss")
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        program = cluster.program
        cluster.program = options.written_by or program
        sizes = {"log_size": "32M", "node_cache": "8M", "host_memory": "256M", "host_cache": "0"}
        counts = {"nodes": options.nodes, "hosts": options.hosts}
        cluster.up(**counts, **sizes, pool_size=options.pool_size, repair_delay="3s")
        time.sleep(5)  # until the groups are made, and the logs dealt
        disks = [f"desk-{n + 1:04}" for n in range(DISKS_PER_HOST * options.hosts)]
        capacity = sum(node["pool"]["capacity_bytes"] for node in cluster.status()["nodes"])
        pieces = int(capacity * options.fill / 2 / len(disks) / PIECE)
        fill(cluster, disks, pieces)

        before = use_of_nodes(cluster)
        warned = says(cluster, "could not all be rebuilt")
        print(f"{sum(before.values()) / capacity:.0%} full, {'a' if warned else 'no'} warning")
        lost = max(before, key=before.__getitem__)
        cluster.kill(lost)
        if options.written_by:
            upgrade(cluster, program)
        rebuilt = await_rebuild(cluster)
        takers = sum(used > before[name] + MIB for name, used in use_of_nodes(cluster).items())
        print(f"{takers} of {options.nodes - 1} nodes took a part")
        for disk in disks:
            written = b"".join(piece_of(disk, number) for number in range(pieces))
            assert_same(cluster.read(disk, length=len(written)), written, disk)
    sys.exit(0 if rebuilt else 1)


if __name__ == "__main__":
    main()
