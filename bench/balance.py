#!/usr/bin/python3
"""Shows how evenly equal hosts load the nodes' logs, on a local cluster of each size.

    bench/balance.py 3 6 12 24 100

It counts bytes, so it needs little CPU and means the same on a busy machine.
"""

import argparse
import os
import statistics
import time

from scratch_cluster import KIB, Cluster, scratch_cluster

HOSTS_PER_NODE = 4
WRITES_PER_HOST = 16
COUNTER_DELAY = 2  # seconds for the nodes' heartbeats to reach `status`


def logged_bytes(cluster: Cluster) -> list[int]:
    time.sleep(COUNTER_DELAY)
    return [node["log_device_written_bytes"] for node in cluster.status()["nodes"]]


def measure(cluster: Cluster, nodes: int) -> None:
    hosts = HOSTS_PER_NODE * nodes
    cluster.up(nodes=nodes, hosts=hosts, log_size="64M")
    clients = []
    for host in range(hosts):
        cluster.create(f"disk{host}")
        clients.append(cluster.open(f"disk{host}", f"host{host}"))
    before = logged_bytes(cluster)
    for client in clients:
        for _ in range(WRITES_PER_HOST):
            client.pwrite(os.urandom(64 * KIB), 0)
    loads = [now - then for then, now in zip(before, logged_bytes(cluster))]
    mean = statistics.mean(loads)
    print(
        f"{nodes:4} nodes, {hosts:4} hosts: the logs took from "
        f"{min(loads) / mean:.2f} to {max(loads) / mean:.2f} times their mean, "
        f"and {sum(loads) / (hosts * WRITES_PER_HOST * 64 * KIB):.2f} copies of each write",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("nodes", type=int, nargs="+")
    for nodes in parser.parse_args().nodes:
        with scratch_cluster() as cluster:
            measure(cluster, nodes)


if __name__ == "__main__":
    main()
