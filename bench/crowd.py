#!/usr/bin/python3
"""What a large site costs three managers and etcd, with stand-ins for its hosts and nodes.

Prints a line of JSON for each step. A cost is the cores of each of the three, and the largest one's
MiB. In the storm every disk commits once a minute, and the later steps are made during it.
Build `millpond` and `crowd`.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from subprocess import PIPE
from typing import Any, Callable, Iterator, NamedTuple

import procfs
from scratch_cluster import BUILD, MIB, Cluster, scratch_cluster, wait_until

HOSTS_OF_A_PROCESS, IMAGES = 400, 30
DESTAGE_SECONDS = 60
OWNED = "millpond/owned/"
ROLES = ("manager", "etcd")


def seconds(step: Callable[[], Any]) -> float:
    began = time.monotonic()
    step()
    return round(time.monotonic() - began, 2)


def costs(cluster: Cluster, step: Callable[[], Any]) -> dict[str, Any]:
    pids = {role: [each["pid"] for each in cluster.processes(role).values()] for role in ROLES}

    def used() -> dict[int, float]:
        return {pid: procfs.task(pid).cpu_seconds for role in pids for pid in pids[role]}

    before = used()
    duration = seconds(step)
    cores = {pid: round((cpu - before[pid]) / duration, 2) for pid, cpu in used().items()}
    memory = {role: max(procfs.task(pid).resident_bytes for pid in pids[role]) for role in pids}
    return {"seconds": duration} | {
        role: [[cores[pid] for pid in pids[role]], memory[role] // MIB] for role in pids}


class Counts(NamedTuple):
    destages: int
    disks_taken: int


class Crowd:
    """The stand-ins' processes: one of nodes, one of the first rack's hosts, and the others'."""

    def __init__(self, cluster: Cluster, stack: ExitStack, options: argparse.Namespace) -> None:
        self.cluster, self.stack, self.options = cluster, stack, options
        self.processes: list[subprocess.Popen[bytes]] = []
        self.runs = 0

    def start(self) -> None:
        self.runs += 1
        hosts, nodes, rack = self.options.hosts, self.options.nodes, self.options.rack
        parts = [("nodes", 0, nodes), ("hosts", 0, rack)]
        for first in range(rack, hosts, HOSTS_OF_A_PROCESS):
            parts.append(("hosts", first, min(HOSTS_OF_A_PROCESS, hosts - first)))
        self.processes = []
        for part in parts:
            words = [self.options.crowd, self.cluster.config, *part, hosts, nodes, self.runs]
            process = subprocess.Popen([str(word) for word in words], stdin=PIPE, stderr=PIPE,
                                       stdout=subprocess.DEVNULL, bufsize=0)
            self.stack.callback(process.wait)
            self.stack.callback(process.kill)
            self.processes.append(process)

    def tell(self, order: str, number: int = 0) -> Counts:
        answers = []
        for process in self.processes:
            assert process.stdin and process.stderr
            process.stdin.write(f"{order} {number}\n".encode())
            answers.append(map(int, process.stderr.readline().split()))
        return Counts(*map(sum, zip(*answers)))

    def wait(self, done: Callable[[Any], bool], what: str) -> None:
        def probe() -> bool:
            time.sleep(0.2)
            return done(self.cluster.status())

        wait_until(probe, what, self.options.patience)

    def all_serve(self, status: Any) -> bool:
        hosts, nodes = ([e for e in status.get(kind, []) if e["up"]] for kind in ("hosts", "nodes"))
        return bool(len(hosts) == self.options.hosts and len(nodes) > self.options.nodes)

    def lose_rack(self) -> None:
        """Waits until etcd names no host of it as an owner."""
        rack = self.options.rack

        def moved() -> bool:
            keys = self.cluster.etcdctl("get", f"{OWNED}crowd0000", f"{OWNED}crowd{rack:04}",
                                        "--keys-only", "--limit=1")
            return not keys.strip()

        assert not moved()
        self.processes.pop(1).kill()
        self.tell("dead", rack)
        wait_until(moved, "failover", self.options.patience)

    def cut_power(self, disks: int) -> float:
        """Times from the start of etcd. The first rack is back, and has no disks."""
        for process in self.processes:
            process.kill()
        running = [name for name, each in self.cluster.processes().items() if each["pid"]]
        self.cluster.kill_all()
        began = time.monotonic()
        with ThreadPoolExecutor(len(running)) as pool:
            self.start()
            starts = pool.map(self.cluster.start, running)
            wait_until(lambda: self.tell("count").disks_taken >= disks, "the disks",
                       self.options.patience)
            took = time.monotonic() - began
            list(starts)
        return round(took, 1)


def attach_disks(cluster: Cluster, count: int) -> None:
    def clone(image: int) -> list[str]:
        cluster.create(f"golden{image}", "40G")
        cluster.cli("snapshot", "create", f"golden{image}@v1")
        share = f"--count={len(range(image, count, IMAGES))}"
        return cluster.cli("clone", f"golden{image}@v1", f"d{image}", share).stdout.split()

    with ThreadPoolExecutor(10) as commands:
        clones = list(commands.map(clone, range(IMAGES)))
        list(commands.map(lambda names: cluster.cli("disk", "attach", *names), clones))


def measure(crowd: Crowd, options: argparse.Namespace) -> Iterator[tuple[str, Any]]:
    cluster = crowd.cluster
    cluster.up(etcd=3, managers=3, nodes=2, hosts=1, log_size="16M", pool_size="64M")
    cluster.kill("host0")
    crowd.start()
    crowd.wait(crowd.all_serve, "all to be up")
    if not options.idle_only:
        yield "making_and_attaching_s", seconds(lambda: attach_disks(cluster, options.disks))
    time.sleep(options.seconds)
    yield "idle", costs(cluster, lambda: time.sleep(options.seconds))
    if options.idle_only:
        return

    crowd.tell("destage", DESTAGE_SECONDS)
    time.sleep(options.seconds / 2)
    began, before = time.monotonic(), crowd.tell("count").destages
    yield "storm", costs(cluster, lambda: time.sleep(options.seconds))
    commits = crowd.tell("count").destages - before
    yield "commits_per_s", round(commits / (time.monotonic() - began))
    yield "status_s", [seconds(cluster.status) for _ in range(3)]
    yield "clone_2000_s", seconds(lambda: cluster.cli("clone", "golden0@v1", "x", "--count=2000"))
    yield "rack_failover", costs(cluster, crowd.lose_rack)
    yield "power_cut_s", crowd.cut_power(options.disks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--nodes", type=int, default=250)
    parser.add_argument("--rack", type=int, default=40, help="the hosts that are lost together")
    parser.add_argument("--disks", type=int, default=30_000)
    parser.add_argument("--seconds", type=float, default=10, help="for measuring each cost")
    parser.add_argument("--idle-only", action="store_true")
    parser.add_argument("--patience", type=float, default=60, help="seconds for any one step")
    parser.add_argument("--crowd", default=BUILD / "bench" / "crowd" / "crowd")
    options = parser.parse_args()
    with scratch_cluster() as cluster, ExitStack() as stack:
        for step, result in measure(Crowd(cluster, stack, options), options):
            print(json.dumps({step: result}), flush=True)


if __name__ == "__main__":
    main()
