#!/usr/bin/python3
"""What cleaning costs in a pool with room, and in one that is 80% full. $MILLPOND is the program.

nights  Aged disks overwrite a twentieth of their blocks a day, and keep a nightly snapshot.
full    fio overwrites twelve disks uniformly, each with 32 writes of 4 KiB in flight.
        A light disk makes 50 writes a second beside them.

They have a cluster each, and run side by side once the first is aged. They need 8 GB in $TMPDIR.
"""

from __future__ import annotations

import argparse
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from checked_disk import BLOCK, CheckedDisk, runs_over
from scratch_cluster import MIB, Cluster, scratch_cluster

BLOCKS = range(16384)
NIGHT_SECONDS = 13  # a pool is idle after 8
SMALL = dict(hosts=2, host_memory="1G", host_cache=0, node_cache="64M")


def received_by(pid: int) -> int:
    sockets = subprocess.check_output(["ss", "-tinpO"], text=True)
    return sum(map(int, re.findall(rf"pid={pid},.*bytes_received:(\d+)", sockets)))


def pass_a_day(disks: list[CheckedDisk], day: int, writes: int) -> None:
    for disk in disks:
        disk.scatter(BLOCKS, writes)
    disks[0].cluster.cli("snapshot", "create", *(f"{disk.name}@d{day}" for disk in disks))
    if day > 0:
        disks[0].cluster.cli("snapshot", "rm", *(f"{disk.name}@d{day - 1}" for disk in disks))


def age(cluster: Cluster, days: int) -> list[CheckedDisk]:
    cluster.up(log_size="64M", **SMALL)
    disks = [CheckedDisk(cluster, f"desk{n}", bytes(len(BLOCKS) * BLOCK)) for n in range(4)]
    for number, disk in enumerate(disks):
        cluster.create(disk.name, len(disk.contents))
        disk.open(number % 2).write(runs_over(0, len(BLOCKS)))
    for day in range(days):
        pass_a_day(disks, day, len(BLOCKS) // 20)
    return disks


def nights(cluster: Cluster, disks: list[CheckedDisk], days: range) -> str:
    def counts() -> list[int]:
        totals, manager = cluster.status()["totals"], cluster.processes()["manager0"]["pid"]
        return [totals["written_bytes"], totals["cleaned_bytes"], received_by(manager)]

    time.sleep(NIGHT_SECONDS + 4)
    before = counts()
    for day in days:
        pass_a_day(disks, day, len(BLOCKS) // 20)
        time.sleep(NIGHT_SECONDS)
    written, cleaned, received = (now - then for now, then in zip(counts(), before))
    for disk in disks:
        disk.check()
    stored = cluster.status()["pool"]["used_bytes"] / 2 / sum(len(disk.contents) for disk in disks)
    return (
        f"with room, for each of {written // MIB} MiB written: {cleaned / written:.2f} copied, "
        f"{received / written:.3f} received by the manager; {stored:.2f} stored for each live byte"
    )


def fio(cluster: Cluster, names: list[str], *options: str) -> Any:
    jobs = []
    for number, name in enumerate(names):
        jobs += [f"--name={name}", f"--uri={cluster.uri(name, f'host{number % 2}')}"]
    common = ["--ioengine=nbd", "--group_reporting", "--refill_buffers", "--output-format=json"]
    output = subprocess.check_output(["fio", *common, *options, *jobs], text=True)
    return json.loads(output[output.index("{") :])["jobs"][0]["write"]


def full(cluster: Cluster, seconds: int) -> str:
    cluster.up(log_size="128M", pool_size="2G", **SMALL)
    names = [f"disk{number}" for number in range(12)]
    size = int(0.8 * cluster.status()["pool"]["capacity_bytes"] / 2 / len(names))
    for name in names:
        cluster.create(name, size // BLOCK * BLOCK)
    fio(cluster, names, "--rw=write", "--bs=256k", "--iodepth=2")
    before = cluster.status()["totals"]["cleaned_bytes"]
    load = ["--rw=randwrite", "--bs=4k", "--iodepth=32", "--norandommap", "--time_based"]
    load.append(f"--runtime={seconds}")
    cluster.create("light", MIB)
    with ThreadPoolExecutor() as threads:
        light = threads.submit(fio, cluster, ["light"], *load, "--iodepth=1", "--rate_iops=50")
        result = fio(cluster, names, *load)
    cleaned = cluster.status()["totals"]["cleaned_bytes"] - before
    waits = result["clat_ns"]
    return (
        f"80% full: {result['iops']:.0f} writes/s, {cleaned / result['io_bytes']:.2f} copied for "
        f"each; p99 {waits['percentile']['99.000000'] / 1e6:.0f} ms, "
        f"longest wait {waits['max'] / 1e6:.0f} ms, "
        f"and the light disk's {light.result()['clat_ns']['max'] / 1e6:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--aged-days", type=int, default=30, help="with no nights between them")
    parser.add_argument("--nights", type=int, default=5, help="0 leaves that part out")
    parser.add_argument("--full-seconds", type=int, default=45, help="likewise")
    options = parser.parse_args()
    with ExitStack() as clusters, ThreadPoolExecutor() as threads:
        parts = []
        if options.nights:
            roomy = clusters.enter_context(scratch_cluster())
            days = range(options.aged_days, options.aged_days + options.nights)
            parts.append(threads.submit(nights, roomy, age(roomy, days.start), days))
        if options.full_seconds:
            tight = clusters.enter_context(scratch_cluster())
            parts.append(threads.submit(full, tight, options.full_seconds))
        print(*(part.result() for part in parts), sep="\n")


if __name__ == "__main__":
    main()
