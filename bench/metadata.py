#!/usr/bin/python3
"""Times operators' commands, takeover and a cold start on a local cluster with many disks.

    bench/metadata.py --disks 12000 --hosts 400 --attach 12000
    bench/metadata.py --disks 120000 --hosts 40 --attach 1200 --commit-rates 2000 8000

Prints one line a measurement, with the CPU time that the managers and etcd spent on it.
The cluster lives under $TMPDIR.
"""

import argparse
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from typing import Iterator

from procfs import task
from scratch_cluster import BUILD, MIB, Cluster, scratch_cluster, wait_until

IMAGES = 30
NAMES_PER_COMMAND = 20000
PATIENCE = 600


class Site:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.cli = cluster, cluster.cli
        self.pids: dict[str, list[int]] = {"manager": [], "etcd": []}

    def up(self, **flags: object) -> None:
        self.cluster.up(**flags)
        for role in self.pids:
            self.pids[role] = [each["pid"] for each in self.cluster.processes(role).values()]

    def kill_all(self) -> None:
        self.cluster.kill_all()
        self.pids = {role: [] for role in self.pids}

    def usage(self, role: str) -> tuple[float, int]:
        tasks = [task(pid) for pid in self.pids[role]]
        return sum(t.cpu_seconds for t in tasks), sum(t.resident_bytes for t in tasks)

    @contextmanager
    def timed(self, what: str) -> Iterator[None]:
        before, began = {role: self.usage(role)[0] for role in self.pids}, time.monotonic()
        yield
        line = f"{what:40} {time.monotonic() - began:7.2f} s "
        for role in self.pids:
            seconds, size = self.usage(role)
            line += f"   {role} {seconds - before[role]:6.2f} s {size // MIB:5} MiB"
        print(line, flush=True)

    def time(self, what: str, *words: object) -> None:
        # A listing at an unchanged revision would not ask etcd at all.
        self.cluster.create(f"change{time.monotonic_ns()}", "1M")
        with self.timed(what):
            self.cli(*words)


def populate(site: Site, disks: int) -> list[str]:
    for image in range(IMAGES):
        site.cli("disk", "create", f"golden{image}", "--size", "40G")
        site.cli("snapshot", "create", f"golden{image}@v1")
    names: list[str] = []
    with site.timed(f"clone {disks} in {IMAGES} commands"):
        for image in range(IMAGES):
            site.cli("clone", f"golden{image}@v1", f"desk{image}", "--count", disks // IMAGES)
            names += (f"desk{image}-{n + 1:04}" for n in range(disks // IMAGES))
    return names


def measure_commands(site: Site, names: list[str]) -> None:
    site.time("status", "status")
    site.time("disk ls", "disk", "ls", "--json")
    site.time("disk info", "disk", "info", names[0])
    site.time("snapshot create, attached", "snapshot", "create", f"{names[0]}@s")
    site.time("snapshot ls", "snapshot", "ls", "golden0")
    site.time("clone 2000", "clone", "golden0@v1", "lab", "--count", 2000)
    lab = [f"lab-{n + 1:04}" for n in range(2000)]
    site.time("disk reset 2000", "disk", "reset", *lab)
    site.time("disk rm 2000", "disk", "rm", *lab)


def measure_failures(site: Site, attached: int) -> None:
    def served() -> int:
        return sum(host["disks"] for host in site.cluster.status()["hosts"] if host["up"])

    def takeovers() -> int:
        logs = site.cluster.dir.glob("logs/host*")
        return sum(log.read_text().count("taking over disk") for log in logs)

    hosts = site.cluster.status()["hosts"]
    stranded: int = next(host["disks"] for host in hosts if host["name"] == "host0")
    victim = site.cluster.processes()["host0"]["pid"]
    expected = takeovers() + stranded
    with site.timed(f"takeover of {stranded} disks"):
        os.kill(victim, signal.SIGKILL)
        wait_until(lambda: takeovers() >= expected, "the takeovers", PATIENCE)
    site.kill_all()
    with site.timed(f"cold start, until {attached} disks serve"):
        site.up()
        wait_until(lambda: served() >= attached, "the cold start", PATIENCE)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--disks", type=int, default=12000)
    parser.add_argument("--attach", type=int, default=1200)
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--managers", type=int, default=1)
    parser.add_argument("--etcd", type=int, default=1)
    parser.add_argument("--commit-rates", type=int, nargs="*", default=[])
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        site = Site(cluster)
        site.up(hosts=options.hosts, managers=options.managers, etcd=options.etcd,
                log_size="128M", pool_size="4G")
        names = populate(site, options.disks)[:options.attach]
        with site.timed(f"attach {len(names)}"):
            for first in range(0, len(names), NAMES_PER_COMMAND):
                site.cli("disk", "attach", *names[first:first + NAMES_PER_COMMAND])
        with site.timed("idle"):
            time.sleep(30)
        measure_commands(site, names)
        for rate in options.commit_rates:
            program = BUILD / "bench" / "metadata_commits" / "metadata_commits"
            with site.timed(f"{rate} commits a second"):
                subprocess.run([program, cluster.config, str(rate), "10"], check=True)
        measure_failures(site, len(names))


if __name__ == "__main__":
    main()
