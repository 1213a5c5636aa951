#!/usr/bin/python3
"""Many cold hosts warm one image at once, beside a guest that reads from the nodes. The cluster
runs in a network namespace of its own, in which tc limits what each node sends. Needs root.

First each host fetches from the nodes, and then they warm another image in swarms."""

import argparse
import json
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from scratch_cluster import KIB, MIB, Cluster, scratch_cluster, wait_until

IMAGE_BYTES = 512 * MIB
PROBED_BYTES = 64 * MIB


def shell(command: str) -> str:
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def limit_nodes(cluster: Cluster, mbit: int) -> None:
    """What a node sends comes from one of the ports on which it listens."""
    shell("tc qdisc add dev lo root handle 1: htb")
    listeners = shell("ss -ltnpH").splitlines()
    for number, node in enumerate(cluster.processes("node").values(), 1):
        rate = f"rate {mbit}mbit burst 256k quantum 65536"
        shell(f"tc class add dev lo classid 1:{number} htb {rate}")
        shell(f"tc qdisc add dev lo parent 1:{number} pfifo limit 10000")
        for line in listeners:
            if f"pid={node['pid']}," in line:
                match = f"match ip sport {line.split()[3].rpartition(':')[2]} 0xffff"
                shell(f"tc filter add dev lo protocol ip prio 1 u32 {match} flowid 1:{number}")


def sent_by_nodes() -> list[int]:
    return [int(sent) for sent in re.findall(r"Sent (\d+)", shell("tc -s class show dev lo"))]


def make_snapshot(cluster: Cluster, name: str, size: int, host: str) -> None:
    cluster.create(name, size)
    for at in range(0, size, PROBED_BYTES):
        cluster.write(name, at, os.urandom(PROBED_BYTES), host)
    cluster.cli("disk", "detach", name)
    cluster.cli("snapshot", "create", f"{name}@v1")


def boot(cluster: Cluster, name: str, set_bytes: int, host: str) -> None:
    """Reads the start of each megabyte."""
    cluster.cli("clone", f"{name}@v1", name, "--count", 3)
    client = cluster.open(f"{name}-0001", host)
    for at in range(0, IMAGE_BYTES, MIB):
        client.pread(set_bytes * MIB // IMAGE_BYTES, at)
    client.shutdown()

    def wanted_bytes() -> int:
        return int(cluster.json("image", "warm", f"{name}@v1", "--host", host)[0]["wanted_bytes"])

    wait_until(lambda: cluster.json("image", "ls")[-1]["boots"], "the boot being reported")
    wait_until(lambda: wanted_bytes() == set_bytes, "the boot set")


def probe(cluster: Cluster, disk: str, done: threading.Event) -> list[float]:
    """Each read is of another block, so it goes to a node."""
    client = cluster.open(disk, "host0")
    waits = []
    for at in range(0, PROBED_BYTES, 4 * KIB):
        start = time.monotonic()
        client.pread(4 * KIB, at)
        waits.append(time.monotonic() - start)
        if done.wait(0.005):
            break
    client.shutdown()
    return sorted(waits)


def measure(cluster: Cluster, name: str, warm: Callable[[], object]) -> None:
    done = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        probing = pool.submit(probe, cluster, f"{name}-probed", done)
        before, start = sent_by_nodes(), time.monotonic()
        try:
            warm()
        finally:
            done.set()
        took = time.monotonic() - start
        waits = probing.result()
    sent = [after - was for after, was in zip(sent_by_nodes(), before)]
    mean = sum(sent) / len(sent)
    print(
        f"{name}: {took:.1f} s. Nodes sent {sum(sent) // MIB} MiB,",
        f"each {min(sent) / mean:.2f} to {max(sent) / mean:.2f} of the mean.",
        f"A guest's {len(waits)} reads took {1000 * waits[len(waits) // 2]:.1f} ms at the median,",
        f"and {1000 * waits[-1]:.1f} at most",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=96)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--set-mib", type=int, default=64, choices=[16, 32, 64, 128, 256])
    parser.add_argument("--node-mbit", type=int, default=1000)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    shell("ip link set lo up")

    with scratch_cluster() as cluster, ThreadPoolExecutor(arguments.hosts) as pool:
        cluster.up(
            nodes=arguments.nodes,
            hosts=arguments.hosts + 1,
            host_memory=f"{max(12 * arguments.set_mib, 256)}M",
            host_cache=0,
        )
        hosts = [f"--host=host{number}" for number in range(arguments.hosts)]
        spare = f"host{arguments.hosts}"
        for name in ("alone", "swarms"):
            make_snapshot(cluster, name, IMAGE_BYTES, spare)
            make_snapshot(cluster, f"{name}-probed", PROBED_BYTES, spare)
            boot(cluster, name, arguments.set_mib * MIB, spare)
        limit_nodes(cluster, arguments.node_mbit)

        def warm(snapshot: str, chosen: list[str]) -> None:
            said = json.loads(cluster.cli("image", "warm", snapshot, *chosen, "--json").stdout)
            assert all(host["warm"] for host in said), said

        measure(cluster, "alone", lambda: list(pool.map(lambda h: warm("alone@v1", [h]), hosts)))
        measure(cluster, "swarms", lambda: warm("swarms@v1", hosts))


if __name__ == "__main__":
    main()
