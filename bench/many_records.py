#!/usr/bin/python3
"""What the number of records costs: a manager's start, a node's return, a power cut, a recovery.

    MILLPOND=PROGRAM bench/many_records.py [--disks 12000] [--snapshots 30]

Three managers and three members of etcd keep the records of so many clones, with so many snapshots
of each. Each line has the CPU time of all members, until they are at rest again, and the peak
memory of a member and of a manager. The cluster lives under $TMPDIR.
"""

import argparse
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Callable, Iterator

from procfs import task
from scratch_cluster import MILLPOND, Cluster, scratch_cluster

PARTS = "abcd"
PATIENCE = 900
RESTING_CORES = 0.2  # above those of the empty cluster
LOOK_SECONDS = 8  # longer than a manager waits with its first chores
OPENINGS_SECONDS = 25

Outcome = subprocess.CompletedProcess[str]


def has_succeeded(outcome: Outcome) -> bool:
    return outcome.returncode == 0


def knows_the_disks(status: Outcome) -> bool:
    return "provisioned" in status.stdout and "etcd does not answer" not in status.stdout


class Site:
    def __init__(self, cluster: Cluster, disks: int) -> None:
        self.cluster, self.disks, self.nights = cluster, disks, 0
        self.unopened = iter(range(1, disks // len(PARTS) + 1))
        cluster.up(hosts=1, managers=3, etcd=3, log_size="32M", pool_size="8G", host_cache=0)
        self.idle_cores = min(self.etcd_cores(), self.etcd_cores())
        cluster.create("image", "40G")
        cluster.cli("snapshot", "create", "image@1")
        for part in PARTS:
            cluster.cli("clone", "image@1", part, "--count", disks // len(PARTS))

    def until_done(
        self, *words: object, is_done: Callable[[Outcome], bool] = has_succeeded
    ) -> float:
        """How long the command took, with its repeats."""
        began = time.monotonic()
        command = [str(word) for word in (MILLPOND, "--config", self.cluster.config, *words)]
        while (left := began + PATIENCE - time.monotonic()) > 0:
            if is_done(subprocess.run(command, capture_output=True, text=True, timeout=left)):
                return time.monotonic() - began
            time.sleep(0.1)
        raise TimeoutError(words)

    def snapshot_until(self, nights: int) -> None:
        for night in range(self.nights, nights):
            with ThreadPoolExecutor() as threads:
                words = ("snapshot", "create-each", f"night-{night}", "--prefix")
                list(threads.map(lambda part: self.until_done(*words, f"{part}-"), PARTS))
        self.nights = nights

    def pids(self, role: str) -> list[int]:
        return [each["pid"] for each in self.cluster.processes(role).values() if each["pid"]]

    def etcd_seconds(self) -> float:
        return sum(task(pid).cpu_seconds for pid in self.pids("etcd"))

    def peak_mib(self, role: str) -> int:
        texts = "".join(Path(f"/proc/{pid}/status").read_text() for pid in self.pids(role))
        return max(map(int, re.findall(r"VmHWM:\s+(\d+)", texts))) // 1024

    def etcd_cores(self) -> float:
        before = self.etcd_seconds()
        time.sleep(LOOK_SECONDS)
        return (self.etcd_seconds() - before) / LOOK_SECONDS

    def await_rest(self) -> None:
        for _ in range(PATIENCE // LOOK_SECONDS):
            if self.etcd_cores() < self.idle_cores + RESTING_CORES:
                return
        raise TimeoutError("etcd does not come to rest")

    @contextmanager
    def measured(self, what: str) -> Iterator[dict[str, float]]:
        """The body may add times to the line."""
        for pid in self.pids("etcd") + self.pids("manager"):
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # resets the peak
        before, began = self.etcd_seconds(), time.monotonic()
        times: dict[str, float] = {}
        yield times
        self.await_rest()
        idle = self.idle_cores * (time.monotonic() - began)
        waits = "".join(f"{name} {seconds:.1f} s; " for name, seconds in times.items())
        print(f"{what}, {self.disks * self.nights} snapshots: {waits}"
              f"etcd's CPU {self.etcd_seconds() - before:.1f} s, of which {idle:.1f} idling; "
              f"member {self.peak_mib('etcd')} MiB, manager {self.peak_mib('manager')} MiB",
              flush=True)

    def restart_manager(self) -> None:
        self.await_rest()
        self.cluster.kill("manager0")
        with self.measured("a manager's start"):
            self.cluster.start("manager0")

    def longest_opening(self) -> float:
        longest, end = 0.0, time.monotonic() + OPENINGS_SECONDS
        while time.monotonic() < end and (number := next(self.unopened, 0)):
            longest = max(longest, self.until_done("disk", "attach", f"a-{number:04}"))
            time.sleep(0.2)
        return longest

    def miss_snapshots(self, nights: int) -> None:
        self.cluster.kill("node0")
        missed = self.disks * (nights - self.nights)
        self.snapshot_until(nights)
        self.await_rest()
        with self.measured(f"the return of a node that missed {missed}") as times:
            self.cluster.start("node0")
            times["longest opening"] = self.longest_opening()

    @contextmanager
    def starting_all(self) -> Iterator[None]:
        """`dev start` waits for its process, which may wait for the others."""
        names = self.cluster.processes()
        with ThreadPoolExecutor(len(names)) as threads:
            for name in names:
                threads.submit(self.cluster.start, name)
            yield

    def cut_power(self) -> None:
        self.cluster.kill_all()
        with self.measured("a power cut") as times, self.starting_all():
            times["first command"] = self.until_done("disk", "create", "later", "--size", "1M")
            times["then status"] = self.until_done("status", is_done=knows_the_disks)

    def recover(self) -> None:
        self.cluster.kill_all()
        for member in self.cluster.processes("etcd"):
            self.cluster.wipe(member)
        with self.measured("a recovery") as times, self.starting_all():
            times["metadata recover"] = self.until_done("metadata", "recover")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--disks", type=int, default=12000)
    parser.add_argument("--snapshots", type=int, default=30)
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        site = Site(cluster, options.disks)
        # A disk has three records, and a snapshot two and an entry in the audit log.
        site.snapshot_until(max(round((options.snapshots + 1) / 10) - 1, 0))
        site.restart_manager()
        site.snapshot_until(max(options.snapshots // 2, site.nights))
        site.miss_snapshots(options.snapshots)
        site.restart_manager()
        site.cut_power()
        site.recover()


if __name__ == "__main__":
    main()
