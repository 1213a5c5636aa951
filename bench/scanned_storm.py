#!/usr/bin/python3
"""Three mornings of recorded boots on hosts with no cache file. During the second, clones of every
image are read twice from end to end on every host. They have data of their own, which together is
more than the cache. Prints what each morning fetched from the nodes."""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from scratch_cluster import BUILD, MIB, Cluster, scratch_cluster

OWN_DATA_AT = 16384 * MIB
OWN_BYTES = 200 * MIB


def morning(cluster: Cluster, flags: list[str], number: int) -> Any:
    command = [str(BUILD / "millpond"), "bench", "storm", *flags, f"--morning={number}"]
    command += ["--seed=1", "--keep-images", "--held-out", "--speed=8", "--json"]
    return json.loads(subprocess.run(command, env=cluster.env, stdout=subprocess.PIPE).stdout)


def scan(cluster: Cluster, disk: str, host: str) -> None:
    uri = cluster.uri(cluster.attach(disk, host), host)
    for _ in range(2):
        command = ["nbdcopy", "--requests=4", "--request-size=65536", uri, "null:"]
        subprocess.run(command, check=True)


def make_scanned(cluster: Cluster) -> list[tuple[str, str]]:
    disks = [
        (disk, host)
        for index, image in enumerate(cluster.json("image", "ls"))
        for host in cluster.processes("host")
        for disk in cluster.json("clone", image["name"], f"{host}-{index}", "--count", 3)
    ]
    for disk, host in disks:
        cluster.write(disk, OWN_DATA_AT, os.urandom(OWN_BYTES), host)
        cluster.cli("disk", "detach", disk)
    return disks


def read_bytes(cluster: Cluster) -> int:
    return sum(host["cache"]["read_bytes"] for host in cluster.status()["hosts"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--desktops", type=int, default=60)
    parser.add_argument("--images", type=int, default=3)
    parser.add_argument("--host-memory", default="2G")
    arguments = parser.parse_args()
    flags = [f"--desktops={arguments.desktops}", f"--images={arguments.images}"]
    flags += ["--workload=recorded", "--seconds=10"]

    with scratch_cluster() as cluster, ThreadPoolExecutor(64) as pool:
        size = cluster.json("bench", "size", *flags)
        cluster.up(
            hosts=size["hosts"],
            pool_size=size["pool_bytes"],
            host_memory=arguments.host_memory,
            host_cache=0,
        )
        for number in (1, 2, 3):
            disks = make_scanned(cluster) if number == 2 else []
            before = read_bytes(cluster)
            scans = [pool.submit(scan, cluster, disk, host) for disk, host in disks]
            report = morning(cluster, flags, number)
            for each in scans:
                each.result()
            print(
                f"morning {number}, {len(scans)} scans:",
                f"hosts read {(read_bytes(cluster) - before) // MIB} MiB",
                f"and fetched {report['fetched_per_needed']:.2f} of what the boots needed;",
                f"read p99 {report['tally']['latencies']['reads']['p99_ms']:.2f} ms",
            )


if __name__ == "__main__":
    main()
