#!/usr/bin/python3
"""Deep chains and host memory, on a real cluster of this machine.

depth   Read latency and the time to a cold first read, at depths from 1 to 1,000.
size    Opening and snapshotting a disk of 1 GiB, and one of 16 TiB.
clones  What an idle clone costs its host.
aged    A host's memory while it serves 30 disks whose maps do not fit.
removal A running disk's longest waits while 10,000 of its snapshots are removed.
"""

from __future__ import annotations

import argparse
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from scratch_cluster import KIB, MIB, Cluster, scratch_cluster

BLOCK = 4 * KIB
DATA = random.Random(0).randbytes(BLOCK)


def timed(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return time.perf_counter() - start


def cold_read(cluster: Cluster, disk: str, block: int) -> float:
    """`disk attach` does the opening, so it is timed too."""
    return timed(lambda: cluster.open(cluster.attach(disk)).pread(BLOCK, block * BLOCK))


def scatter(cluster: Cluster, disk: str, blocks: list[int], trim: bool = False) -> None:
    client = cluster.open(disk)
    for first in range(0, len(blocks), 64):
        cookies = [
            client.aio_trim(BLOCK, block * BLOCK)
            if trim
            else client.aio_pwrite(DATA, block * BLOCK)
            for block in blocks[first : first + 64]
        ]
        while client.aio_in_flight():
            client.poll(-1)
        assert all(client.aio_command_completed(cookie) for cookie in cookies)
    client.shutdown()


def host_figure(cluster: Cluster, name: str) -> int:
    """A line of host0's /proc status: a count, or KiB."""
    lines = Path(f"/proc/{cluster.processes()['host0']['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name))


def restart_host(cluster: Cluster) -> None:
    cluster.kill("host0")
    cluster.start("host0")
    cluster.wait_for_member("host0", up=True)


def removal(cluster: Cluster) -> None:
    """Each snapshot holds one block, and the guest reads those and writes others."""
    count = 10000
    cluster.up(hosts=1, log_size="256M")
    cluster.create("disk", "4G")
    client = cluster.open("disk")

    def snapshot(index: int) -> None:
        client.pwrite(DATA, index * BLOCK)
        cluster.cli("snapshot", "create", f"disk@{index}")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(snapshot, range(count)))
        removed = pool.submit(cluster.cli, "snapshot", "rm", *(f"disk@{i}" for i in range(count)))
        longest = [0.0] * 60
        start = time.monotonic()
        while (second := int(time.monotonic() - start)) < len(longest):
            offset = random.randrange(count) * BLOCK
            longest[second] = max(longest[second], timed(lambda: client.pread(BLOCK, offset)),
                                  timed(lambda: client.pwrite(DATA, count * BLOCK + offset)))
            time.sleep(0.005)
        removed.result()
    print(cluster.cli("slow", "--count=5").stdout)
    print("each second's longest wait in ms:", *(f"{1000 * wait:.0f}" for wait in longest))


def depth(cluster: Cluster) -> None:
    """Every chain holds the same scattered blocks, dealt out among its layers."""
    cluster.up(hosts=1, log_size="256M")
    blocks = random.Random(1).sample(range(262144), 20000)
    depths = [1, 10, 100, 1000]
    for layers in depths:
        cluster.create(f"d{layers}", "1G")
        for layer in range(layers):
            scatter(cluster, f"d{layers}", blocks[layer::layers])
            cluster.cli("snapshot", "create", f"d{layers}@s{layer}")
        cluster.cli("disk", "detach", f"d{layers}")

    opens: dict[int, list[float]] = {layers: [] for layers in depths}
    for block in blocks[:5]:
        restart_host(cluster)
        for layers in depths:
            opens[layers].append(cold_read(cluster, f"d{layers}", block))
        cluster.cli("disk", "detach", "--force", *(f"d{layers}" for layers in depths))

    restart_host(cluster)
    clients = {layers: cluster.open(f"d{layers}") for layers in depths}
    passes = []
    for _ in ("from the nodes", "from the host's cache"):
        reads: dict[int, list[float]] = {layers: [] for layers in depths}
        for block in blocks:
            for layers in random.sample(depths, len(depths)):
                reads[layers].append(timed(lambda: clients[layers].pread(BLOCK, block * BLOCK)))
        passes.append(reads)
    print("depth  cold open ms   first read: p50 us  p99 us   cached read: p50 us  p99 us")
    for layers in depths:
        first, cached = (statistics.quantiles(reads[layers], n=100) for reads in passes)
        print(
            f"{layers:5} {1e3 * statistics.median(opens[layers]):13.1f} {1e6 * first[49]:20.1f}"
            f" {1e6 * first[98]:7.0f} {1e6 * cached[49]:21.1f} {1e6 * cached[98]:7.0f}"
        )


def size(cluster: Cluster) -> None:
    cluster.up(hosts=1, log_size="256M")
    sizes = {"1G": 1 << 18, "16T": 1 << 32}
    times: dict[str, list[tuple[float, float]]] = {name: [] for name in sizes}
    for name, blocks in sizes.items():
        cluster.create(f"d{name}", name)
        scatter(cluster, f"d{name}", random.sample(range(blocks), 5000))
    for turn in range(21):
        for name in sizes:
            cluster.cli("disk", "detach", "--force", f"d{name}")
            times[name].append(
                (
                    cold_read(cluster, f"d{name}", 0),
                    timed(lambda: cluster.cli("snapshot", "create", f"d{name}@s{turn}")),
                )
            )
    for name, pairs in times.items():
        opening, snapshot = (1e3 * statistics.median(column) for column in zip(*pairs))
        print(f"{name:>3}: open and read {opening:.1f} ms, `snapshot create` {snapshot:.1f} ms")


def clones(cluster: Cluster) -> None:
    cluster.up(hosts=1, log_size="256M")
    cluster.create("image", "40G")
    scatter(cluster, "image", random.sample(range(1 << 20), 20000))
    cluster.cli("snapshot", "create", "image@v1")
    cluster.cli("clone", "image@v1", "c", "--count", 2200)
    cluster.cli("disk", "detach", "image")  # or the clones would reuse the memory of its takeover
    restart_host(cluster)
    figures = []
    for numbers in (range(1, 201), range(201, 2201)):
        for number in numbers:
            cluster.open(f"c-{number:04}").pread(BLOCK, 0)
        figures.append((host_figure(cluster, "VmRSS"), host_figure(cluster, "Threads")))
    (memory, threads), (more_memory, more_threads) = figures
    print(
        f"2,000 idle clones with clients: {(more_memory - memory) / 2000:.1f} KiB each, "
        f"and {more_threads - threads} threads"
    )


def aged(cluster: Cluster) -> None:
    """Trimmed blocks of a clone are extents too, and age a map without filling the pool."""
    memory, extents = 32 * MIB, 300_000
    cluster.up(hosts=1, log_size="256M", host_memory=memory)
    cluster.create("image", "1T")
    cluster.cli("snapshot", "create", "image@v1")
    cluster.cli("clone", "image@v1", "c", "--count", 30)
    names = [f"c-{number:04}" for number in range(1, 31)]
    for name in names:
        scatter(cluster, name, random.sample(range(1 << 28), extents), trim=True)
    cluster.cli("disk", "detach", *names)
    print(f"host: {host_figure(cluster, 'VmHWM') // KIB} MiB at most while the disks aged")
    restart_host(cluster)
    before = host_figure(cluster, "VmRSS")
    clients = [cluster.open(name) for name in names]
    for _ in range(100_000):
        random.choice(clients).pread(BLOCK, random.randrange(1 << 28) * BLOCK)
    status = cluster.status()
    stored, cached = status["pool"]["used_bytes"] // 2, status["hosts"][0]["map_bytes"]
    peak = host_figure(cluster, "VmHWM")
    print(f"maps: {stored // MIB} MiB in the pool, {cached // MIB} MiB in memory")
    print(f"host: {memory // MIB} MiB set, {before // KIB} MiB when new, {peak // KIB} MiB at most")


def main() -> None:
    tests = {test.__name__: test for test in (depth, size, clones, aged, removal)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("test", choices=tests)
    test = tests[parser.parse_args().test]
    with scratch_cluster() as cluster:
        test(cluster)


if __name__ == "__main__":
    main()
