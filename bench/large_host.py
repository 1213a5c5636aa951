#!/usr/bin/python3
"""A large host: many boots on one host against several, and a flat-out disk's neighbours."""

from __future__ import annotations

import argparse
import json
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

from scratch_cluster import Cluster, scratch_cluster


@contextmanager
def cluster_of(program: Path, *layout: object) -> Iterator[Cluster]:
    with scratch_cluster() as cluster:
        cluster.program = str(program.resolve())
        cluster.cli("dev", "up", cluster.dir, *layout)
        yield cluster


def storm(given: argparse.Namespace, hosts: int) -> float:
    extent = ["--workload=recorded", f"--desktops={given.desktops}", f"--images={given.images}"]
    extent += [f"--seconds={given.seconds}"]
    sizing = [given.program, "bench", "size", *extent, "--log-wraps=1"]
    layout = subprocess.check_output(sizing, text=True).split()
    layout[layout.index("--hosts") + 1] = str(hosts + 1)
    extent += [f"--desktops-per-host={given.desktops // hosts}"]
    with cluster_of(given.program, *layout) as cluster:
        quiet = ["--seed=1", "--clones=0", "--snapshots=0", "--booted-before"]
        report = cluster.json("bench", "storm", *extent, *quiet)
    tally, host = report["tally"], report["roles"]["host"]
    writes, reads = (tally["latencies"][kind]["p99_ms"] for kind in ("writes", "reads"))
    wait = float(tally["wait"]["p50_ms"]) / 1000
    print(
        f"{given.desktops} boots on {hosts}: each waits {wait:.2f} s; p99 {writes:.1f} ms for"
        f" writes and {reads:.1f} for reads; {host['cpu_us_per_request']:.0f} µs of hosts' CPU"
    )
    return wait


def boots(given: argparse.Namespace) -> None:
    waits = [storm(given, hosts) for hosts in given.hosts]
    if len(waits) > 1:
        print(f"The first wait over the last: {waits[0] / waits[-1]:.2f}")


def writers(cluster: Cluster, light: int, heavy: int) -> list[Any]:
    """Gives fio's figures for each of the two groups that has disks, after two seconds."""
    line = ["fio", "--output-format=json", "--ioengine=nbd", "--rw=randwrite", "--bs=4k"]
    line += ["--time_based", "--ramp_time=2", "--runtime=3", "--group_reporting", "--thread"]
    for disk in range(light + heavy):
        line += [f"--name={disk}", f"--uri={cluster.uri(f'd{disk}')}"]
        line += ["--rate_iops=100", "--rate_process=poisson"] if disk < light else ["--iodepth=16"]
        line += ["--new_group"] * (disk == light)
    output = subprocess.check_output(line, text=True)
    return [job["write"] for job in json.loads(output[output.index("{") :])["jobs"]]


def p99_ms(figures: Any) -> float:
    return float(figures["clat_ns"]["percentile"]["99.000000"]) / 1e6


def disks(given: argparse.Namespace) -> None:
    layout = ["--hosts=1", "--host-memory=8G", "--log-size=2G", "--node-cache=64M"]
    with cluster_of(given.program, *layout) as cluster:
        for disk in range(17):
            cluster.create(f"d{disk}", "64M")
        [alone], [beside, _] = writers(cluster, 16, 0), writers(cluster, 16, 1)
    print(f"Light disks' p99: {p99_ms(alone):.2f} ms; {p99_ms(beside):.2f} beside a flat-out one")
    with cluster_of(given.program, *layout) as cluster:
        for disk in range(8):
            cluster.create(f"d{disk}", "64M")
        [eight] = writers(cluster, 0, 8)
    print(f"Eight disks at depth 16: {eight['iops']:,.0f} writes a second")


def main() -> None:
    parts = {"boots": boots, "disks": disks}
    parser = argparse.ArgumentParser(description=__doc__, epilog="Files go in $TMPDIR.")
    parser.add_argument("program", type=Path)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--desktops", type=int, default=240)
    parser.add_argument("--hosts", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--images", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=10)
    given = parser.parse_args()
    for part in given.parts:
        parts[part](given)


if __name__ == "__main__":
    main()
