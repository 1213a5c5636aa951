#!/usr/bin/python3
"""How fast a lost drive is rebuilt beside guests, and what that does to their latency."""

from __future__ import annotations

import argparse
import signal
import subprocess
import time
from pathlib import Path

from scratch_cluster import MIB, Cluster, scratch_cluster, wait_until

READS_PER_DRIVE = 300  # a second
WRITES_PER_DRIVE = 100
CHECKED = ["--bs=64k", "--verify=crc32c", "--verify_interval=4k", "--verify_state_save=0"]
QUIET_SECONDS = 4


def fio(uris: list[str], *kinds: list[str]) -> list[str]:
    """A job of each kind for each disk."""
    command = ["fio", "--ioengine=nbd", "--thread", "--output=/dev/null"]
    for uri in uris:
        for options in kinds:
            command += ["--name=guest", f"--uri={uri}", *options]
    return command


def taken_bytes(pools: list[Path]) -> list[int]:
    """Pools are sparse files. Asking the nodes this often would slow them."""
    return [pool.stat().st_blocks * 512 for pool in pools]


def time_rebuild(cluster: Cluster) -> tuple[float, float]:
    """Kills the fullest node. Gives the times at which 1% and 99% of it were rebuilt."""
    lost = max(cluster.status()["nodes"], key=lambda node: int(node["pool"]["used_bytes"]))
    pools = [Path(node["dir"], "pool") for name, node in cluster.processes("node").items()
             if name != lost["name"]]
    cluster.kill(lost["name"])
    before, size = taken_bytes(pools), lost["pool"]["used_bytes"]
    samples = [(time.time(), 0)]
    while samples[-1][1] < 0.9 * size or samples[-1][1] > samples[-200][1] + 0.001 * size:
        time.sleep(0.005)
        samples.append((time.time(), sum(taken_bytes(pools)) - sum(before)))
    wait_until(lambda: cluster.status()["pool"]["degraded_bytes"] == 0, "the rebuild")
    copied = samples[-1][1]
    first, last = (next(at for at, done in samples if done >= share * copied)
                   for share in (0.01, 0.99))
    takers = sum(now > then + MIB for now, then in zip(taken_bytes(pools), before))
    print(f"{copied / MIB:.0f} MiB went to {takers} drives in {last - first:.2f} s: "
          f"{0.98 * copied / MIB / (last - first):.0f} MiB/s")
    return first, last


def print_latencies(folder: Path, phases: dict[str, tuple[float, float]]) -> None:
    rows = [[int(field) for field in line.split(",")[:3]]
            for log in folder.glob("guest_clat.*.log") for line in log.read_text().splitlines()]
    for direction, kind in enumerate(("reads", "writes")):
        for phase, (start, end) in phases.items():
            times = sorted(ns / 1e6 for ms, ns, way in rows
                           if way == direction and start < ms / 1e3 < end)
            print(f"{len(times):6} {kind} {phase}: p99 {times[len(times) * 99 // 100]:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--drives", type=int, default=20, help="and as many hosts")
    parser.add_argument("--pool-mib", type=int, default=2048, help="half of it is filled")
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        cluster.program = options.program
        cluster.up(nodes=options.drives, hosts=options.drives, pool_size=f"{options.pool_mib}M",
                   log_size="64M", node_cache="8M", host_memory="64M", host_cache="0",
                   repair_delay="3s", one_session="true")
        time.sleep(5)  # until the groups are made, and the logs dealt
        cluster.create("gold", "40G")
        cluster.cli("snapshot", "create", "gold@v1")
        disks = cluster.cli("clone", "gold@v1", "desk", "--count", options.drives).stdout.split()
        uris = [cluster.uri(disk, f"host{n}") for n, disk in enumerate(disks)]
        data = [*CHECKED, f"--size={options.pool_mib // 4}M"]
        subprocess.run(fio(uris, [*data, "--rw=write", "--do_verify=0"]), check=True)
        cluster.cli("disk", "detach", *disks)
        wait_until(lambda: cluster.status()["pool"]["unsettled_bytes"] == 0, "settling")

        folder = Path(cluster.processes("node")["node0"]["dir"]).parent
        guest = ["--bs=4k", "--rate_process=poisson", "--time_based", "--runtime=600",
                 f"--write_lat_log={folder}/guest", "--log_unix_epoch=1"]
        reads = [*data, *guest, "--rw=randread", f"--rate_iops={READS_PER_DRIVE}"]
        writes = [*guest, "--offset=20G", "--size=64k", "--rw=randwrite",
                  f"--rate_iops={WRITES_PER_DRIVE}"]
        with subprocess.Popen(fio(uris, reads, writes), stdout=subprocess.DEVNULL) as guests:
            try:
                time.sleep(2 + QUIET_SECONDS)
                phases = {"before": (time.time() - QUIET_SECONDS, time.time())}
                phases["during"] = time_rebuild(cluster)
            finally:
                guests.send_signal(signal.SIGINT)
        subprocess.run(fio(uris, [*data, "--rw=read", "--iodepth=8"]), check=True)
        print_latencies(folder, phases)


if __name__ == "__main__":
    main()
