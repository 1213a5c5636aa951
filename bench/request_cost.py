#!/usr/bin/python3
"""What a request costs a host and the nodes, in the clear and with TLS.

`counts` sends 4 KiB requests one at a time, and counts what each causes, background work included.
`busy` drives one host's disks flat out with fio, and says how many cores the host used.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import struct
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Callable

os.environ.setdefault("MILLPOND", str(Path(__file__).parents[1] / "build/bench/millpond_counted"))
import procfs  # noqa: E402
from scratch_cluster import KIB, MIB, Cluster, scratch_cluster  # noqa: E402

BLOCK = 4 * KIB
REQUESTS = 4000
COUNTED = ("copies", "heap", "frames+buffers", "ring calls")
COLUMNS = (*COUNTED, "faults", "wake-ups", "CPU us")


def used_by(pids: list[int], folder: Path) -> Counter[str]:
    used: Counter[str] = Counter()
    for pid in pids:
        used.update(dict(zip(COUNTED, struct.unpack("4Q", (folder / str(pid)).read_bytes()))))
        used["faults"] += int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])
        for thread in Path(f"/proc/{pid}/task").iterdir():
            on_core, _, turns = map(int, (thread / "schedstat").read_text().split())
            used.update({"CPU us": on_core // 1000, "wake-ups": turns})
    return used


def count_requests(cluster: Cluster, label: str, folder: Path) -> None:
    def measure(what: str, host: str, request: Callable[[int], object]) -> None:
        nodes = [process["pid"] for process in cluster.processes("node").values()]
        roles = {"host": [cluster.processes()[host]["pid"]], "nodes": nodes}
        before = {role: used_by(pids, folder) for role, pids in roles.items()}
        for block in random.Random(1).sample(range(size // BLOCK), REQUESTS):
            request(block * BLOCK)
        for role, pids in roles.items():
            used = used_by(pids, folder) - before[role]
            each = [used[name] / REQUESTS / (BLOCK if name == "copies" else 1) for name in COLUMNS]
            cells = "".join(f"{value:{len(name) + 2}.1f}" for name, value in zip(COLUMNS, each))
            print(f"{label + ' ' + what:<18}{role:<6}{cells}")

    size = 128 * MIB
    cluster.create("image", size)
    cluster.write("image", 0, os.urandom(size), host="host1")
    cluster.cli("snapshot", "create", "image@s")
    cluster.cli("disk", "detach", "image")
    [clone] = cluster.json("clone", "image@s", "clone")
    disk, data = cluster.open(clone), os.urandom(BLOCK)
    measure("read, miss", "host0", lambda offset: disk.pread(BLOCK, offset))
    measure("read, hit", "host0", lambda offset: disk.pread(BLOCK, offset))
    measure("write", "host0", lambda offset: disk.pwrite(data, offset))


def keep_busy(cluster: Cluster, label: str, options: argparse.Namespace) -> None:
    size = 96 * MIB
    disks = [f"disk{number}" for number in range(options.disks)]
    for disk in disks:
        cluster.create(disk, size)
        cluster.write(disk, 0, os.urandom(MIB) * (size // MIB))
        cluster.cli("snapshot", "create", f"{disk}@destaged")
    host = cluster.processes()["host0"]["pid"]
    for load in options.loads:
        mode, length, depth, count = [*load.split(":"), len(disks)][:4]
        jobs = [f"--name={disk} --uri={cluster.uri(disk)}" for disk in disks[: int(count)]]
        command = (
            f"fio --ioengine=nbd --rw={mode} --bs={length} --iodepth={depth} --size={size} "
            f"--time_based --runtime={options.seconds} --group_reporting --output-format=json "
        )
        began, before = time.monotonic(), procfs.task(host).cpu_seconds
        output = subprocess.check_output((command + " ".join(jobs)).split(), text=True)
        cores = (procfs.task(host).cpu_seconds - before) / (time.monotonic() - began)
        job = json.loads(output[output.index("{") :])["jobs"][0]
        done = job["write" if "write" in str(mode) else "read"]
        print(
            f"{label} {load}: {done['bw_bytes'] / MIB:.0f} MiB/s, {done['iops']:.0f}/s, "
            f"{cores:.1f} cores"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["counts", "busy"])
    parser.add_argument("--disks", type=int, default=12)
    parser.add_argument("--host-memory", default="8G", help="512M makes most reads miss")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument(
        "--loads",
        nargs="+",
        metavar="FIO_MODE:LENGTH:DEPTH[:DISKS]",
        default=["read:1M:4", "read:1M:1:1", "randread:64k:8", "randread:4k:16", "write:1M:2"],
    )
    options = parser.parse_args()
    if options.what == "counts":
        print(" " * 24 + "".join(f"  {name}" for name in COLUMNS))
    for label in ("clear", "TLS"):
        with tempfile.TemporaryDirectory() as folder, scratch_cluster() as cluster:
            tls = str(label == "TLS").lower()
            if options.what == "counts":
                cluster.env["MILLPOND_COUNTS"] = folder
                cluster.up(log_size="256M", tls=tls)
                count_requests(cluster, label, Path(folder))
            else:
                cluster.up(log_size="512M", hosts=1, host_memory=options.host_memory, host_cache=0,
                           tls=tls)
                keep_busy(cluster, label, options)


if __name__ == "__main__":
    main()
