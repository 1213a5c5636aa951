#!/usr/bin/python3
"""What a large site costs three managers and etcd, with stand-ins for its hosts and nodes.

Prints one line of JSON. CPU is in cores, for all three together. Build `millpond` and `crowd`.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import time
from contextlib import ExitStack
from typing import Any, Callable

import procfs
from scratch_cluster import BUILD, MIB, Cluster, scratch_cluster, wait_until

RACK, DISKS_OF_A_HOST, HOSTS_OF_A_PROCESS = 40, 30, 1000


def seconds(step: Callable[[], Any]) -> float:
    began = time.monotonic()
    step()
    return round(time.monotonic() - began, 2)


def idle_costs(cluster: Cluster, duration: float) -> dict[str, float]:
    roles = ("manager", "etcd")
    pids = {role: [each["pid"] for each in cluster.processes(role).values()] for role in roles}

    def used() -> dict[str, float]:
        return {role: sum(procfs.task(pid).cpu_seconds for pid in pids[role]) for role in pids}

    before = used()
    time.sleep(duration)
    cores = {f"{r}_cores": round((cpu - before[r]) / duration, 3) for r, cpu in used().items()}
    memory = max(procfs.task(pid).resident_bytes for pid in pids["manager"])
    return cores | {"manager_mib": memory // MIB}


def measure(cluster: Cluster, stack: ExitStack, options: argparse.Namespace) -> dict[str, Any]:
    def start(role: str, first: int, count: int) -> subprocess.Popen[bytes]:
        words = [options.crowd, cluster.config, role, first, count, options.hosts, options.nodes]
        process = subprocess.Popen([str(word) for word in words], stdin=subprocess.PIPE,
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, bufsize=0)
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    def up(kind: str) -> list[Any]:
        time.sleep(0.5)
        return [each for each in cluster.status().get(kind, []) if each["up"]]

    cluster.up(etcd=3, managers=3, nodes=2, hosts=1, log_size="16M", pool_size="64M")
    cluster.kill("host0")
    nodes = start("nodes", 0, options.nodes)
    rack = start("hosts", 0, RACK)
    for first in range(RACK, options.hosts, HOSTS_OF_A_PROCESS):
        start("hosts", first, min(HOSTS_OF_A_PROCESS, options.hosts - first))
    wait_until(lambda: len(up("hosts")) == options.hosts and len(up("nodes")) > options.nodes,
               "all to be up", options.patience)
    time.sleep(3)
    result: dict[str, Any] = idle_costs(cluster, options.seconds)
    if options.idle_only:
        return result

    cluster.create("golden", "40G")
    cluster.cli("snapshot", "create", "golden@v1")
    result["clone_2000_s"] = seconds(lambda: cluster.cli("clone", "golden@v1", "d", "--count=2000"))
    for host in range(RACK):
        numbers = range(host * DISKS_OF_A_HOST + 1, (host + 1) * DISKS_OF_A_HOST + 1)
        cluster.cli("disk", "attach", *(f"d-{n:04}" for n in numbers), "--host", f"crowd{host}")
    result["status_s"] = sorted(seconds(cluster.status) for _ in range(3))[1]

    lost = {f"crowd{host}" for host in range(RACK)}

    def moved() -> bool:
        return not any(disk["owner"] in lost for disk in cluster.json("disk", "ls"))

    rack.kill()
    assert nodes.stdin is not None
    nodes.stdin.write(b"%d\n" % RACK)
    result["rack_failover_s"] = seconds(lambda: wait_until(moved, "failover", options.patience))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--nodes", type=int, default=250)
    parser.add_argument("--seconds", type=float, default=10, help="of the idle measurement")
    parser.add_argument("--idle-only", action="store_true")
    parser.add_argument("--patience", type=float, default=60, help="seconds for any one step")
    parser.add_argument("--crowd", default=BUILD / "bench" / "crowd" / "crowd")
    options = parser.parse_args()
    with scratch_cluster() as cluster, ExitStack() as stack:
        result = measure(cluster, stack, options)
    print(json.dumps({"hosts": options.hosts, "nodes": options.nodes} | result))


if __name__ == "__main__":
    main()
