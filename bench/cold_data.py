#!/usr/bin/python3
"""The raw bytes that a byte of real files takes, when it is fresh and once it is cold.

Each disk gets its own sample of the files under /usr, in writes of up to 64 KiB. $MILLPOND is the
program.
"""

from __future__ import annotations

import argparse
import random
import time
from pathlib import Path

import procfs
from checked_disk import BLOCK, CheckedDisk
from scratch_cluster import KIB, MIB, Cluster, scratch_cluster

WRITE = 64 * KIB


def sample(files: list[Path], size: int, seed: int) -> bytes:
    """Stretches of files, drawn by size. Each is padded to whole blocks, as in a file system."""
    chance, data = random.Random(seed), bytearray()
    counts = [-(-file.stat().st_size // WRITE) for file in files]
    for file, count in chance.choices(list(zip(files, counts)), counts, k=size // BLOCK):
        with file.open("rb") as source:
            source.seek(chance.randrange(count) * WRITE)
            data += source.read(WRITE)
        data += bytes(-len(data) % BLOCK)
        if len(data) >= size:
            break
    return bytes(data[:size])


def at_rest(cluster: Cluster, seconds: int) -> int:
    used = [0]
    while len(used) < seconds or len(set(used[-seconds:])) > 1:
        time.sleep(1)
        used.append(cluster.status()["pool"]["used_bytes"])
    return used[-1]


def cpu_seconds(cluster: Cluster) -> float:
    return sum(procfs.task(each["pid"]).cpu_seconds for each in cluster.processes().values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disks", type=int, default=4)
    parser.add_argument("--mib", type=int, default=128, help="of each")
    options = parser.parse_args()
    files = sorted(f for f in Path("/usr").rglob("*") if f.is_file() and not f.is_symlink())
    total = options.disks * options.mib * MIB
    with scratch_cluster() as cluster:
        cluster.up(log_size="256M", pool_size="4G", repair_delay="3s")
        disks = []
        for number in range(options.disks):
            data = sample(files, options.mib * MIB, number)
            cluster.create(f"desk{number}", len(data))
            with CheckedDisk(cluster, f"desk{number}", data).open() as disk:
                for at in range(0, len(data), WRITE):
                    disk.client.pwrite(data[at : at + WRITE], at)
            disks.append(disk)
        cluster.cli("snapshot", "create", *(f"{disk.name}@night" for disk in disks))
        print(f"fresh: {at_rest(cluster, 12) / total:.3f}", flush=True)
        cluster.down()
        cluster.up(cold_after="1s")
        began, cpu = time.monotonic(), cpu_seconds(cluster)
        print(f"cold: {at_rest(cluster, 15) / total:.3f}")
        seconds, cpu = time.monotonic() - began - 15, cpu_seconds(cluster) - cpu
        print(f"after {seconds:.0f} s, at {total / MIB / cpu:.0f} MiB for a second of CPU")
        for disk in disks:
            with disk.open():
                disk.check()
    print("every byte was right")


if __name__ == "__main__":
    main()
