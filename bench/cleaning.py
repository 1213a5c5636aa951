#!/usr/bin/python3
"""The cleaner on a real cluster of this machine.

churn    Clones of one image overwrite and trim, and snapshots come and go, until many times the
         pool's capacity has been written. Every read is checked. Reports write amplification, the
         space used once idle, and whether removing everything empties the pool.
latency  A boot storm's p99 with and without the cleaner at work, alternately.
removal  How long it takes to remove attached clones that have just been written to.
"""

from __future__ import annotations

import argparse
import errno
import multiprocessing
import random
import struct
import sys
import time
from collections import Counter
from typing import Any

import nbd
from scratch_cluster import KIB, MIB, Cluster, assert_same, scratch_cluster, wait_until

BLOCK = 4 * KIB
COPIES, HOSTS = 2, 4
FILLER = random.Random(0).randbytes(BLOCK)
IMAGE, TRIMMED = 0, -1  # versions of a block; a clone's own writes count up from 1
BURST = 32


def contents(clone: int, block: int, version: int) -> bytes:
    if version == TRIMMED:
        return bytes(BLOCK)
    return struct.pack("<3q", clone if version != IMAGE else 0, block, version) + FILLER[24:]


class Clone:
    """Writes to its first `own` blocks, and reads as many again from the image."""

    def __init__(self, cluster: Cluster, number: int, own: int) -> None:
        self.cluster, self.number, self.own = cluster, number, own
        self.name, self.host = f"c-{number:04}", f"host{number % HOSTS}"
        self.client = cluster.open(self.name, self.host)
        self.versions = [IMAGE] * (2 * own)
        self.writes = 0
        self.refusals = 0

    def change(self, blocks: set[int], trim: bool = False) -> None:
        self.writes += 1
        version = TRIMMED if trim else self.writes
        cookies = {
            block: self.client.aio_trim(BLOCK, block * BLOCK)
            if trim
            else self.client.aio_pwrite(contents(self.number, block, version), block * BLOCK)
            for block in blocks
        }
        while self.client.aio_in_flight():
            self.client.poll(-1)
        for block, cookie in cookies.items():
            try:
                self.client.aio_command_completed(cookie)
                self.versions[block] = version
            except nbd.Error as error:
                assert error.errnum == errno.ENOSPC, error
                self.refusals += 1
                time.sleep(0.002)

    def expected(self, versions: list[int]) -> bytes:
        return b"".join(contents(self.number, *entry) for entry in enumerate(versions))

    def check_block(self, block: int) -> None:
        expected = contents(self.number, block, self.versions[block])
        assert_same(self.client.pread(BLOCK, block * BLOCK), expected, f"{self.name}:{block}")

    def check(self, export: str, versions: list[int]) -> None:
        assert_same(self.cluster.read(export, host=self.host), self.expected(versions), export)


def work(cluster: Cluster, options: Any, worker: int, own: int, shared: Any) -> None:
    barrier, stop, results = shared
    chance = random.Random(worker)
    numbers = range(worker + 1, options.clones + 1, options.workers)
    clones = [Clone(cluster, number, own) for number in numbers]
    for clone in clones:
        for first in range(0, own, BURST):
            clone.change(set(range(first, min(own, first + BURST))))
    barrier.wait()

    hot = max(1, own * (100 - options.skew) // 100)
    snapshots: list[tuple[Clone, str, list[int]]] = []
    next_snapshot = next_burst = time.monotonic()
    while not stop.is_set():
        clone = chance.choice(clones)
        blocks = {
            chance.randrange(hot if chance.random() * 100 < options.skew else own)
            for _ in range(min(BURST, hot))
        }
        time.sleep(max(0, next_burst - time.monotonic()))
        next_burst = max(next_burst, time.monotonic() - 0.1)
        next_burst += len(blocks) * BLOCK * options.workers / (options.mib_per_second * MIB)
        clone.change(blocks, trim=chance.random() < 0.02)
        clone.check_block(chance.randrange(2 * own))
        if time.monotonic() > next_snapshot:
            next_snapshot = time.monotonic() + 2
            snapshots.append((clone, f"{clone.name}@s{clone.writes}", list(clone.versions)))
            cluster.cli("snapshot", "create", snapshots[-1][1])
            if len(snapshots) > len(range(worker, options.snapshots, options.workers)):
                old, name, versions = snapshots.pop(0)
                old.check(name, versions)
                cluster.cli("snapshot", "rm", name)
    for clone in clones:
        clone.client.shutdown()
    cluster.cli("disk", "detach", *(clone.name for clone in clones))

    live = {
        (clone.number if version != IMAGE else 0, block, version)
        for clone, _, versions in snapshots + [(c, c.name, c.versions) for c in clones]
        for block, version in enumerate(versions)
        if version != TRIMMED
    }
    results.put((sum(key[0] != 0 for key in live), sum(clone.refusals for clone in clones)))
    barrier.wait()
    for clone, name, versions in snapshots + [(c, c.name, c.versions) for c in clones]:
        clone.check(name, versions)
    for _, name, _ in snapshots:
        cluster.cli("snapshot", "rm", name)
    cluster.cli("disk", "rm", *(clone.name for clone in clones))


def records(cluster: Cluster) -> Counter[str]:
    """How many keys of each kind etcd holds."""
    keys = cluster.etcdctl("get", "", "--prefix", "--keys-only").split()
    return Counter(key.removeprefix("millpond/").split("/")[0] for key in keys)


def pool_written(status: Any) -> int:
    return sum(node["pool_device_written_bytes"] for node in status["nodes"])


def watch(cluster: Cluster, total: int, workers: list[Any]) -> None:
    """Waits until `total` bytes are written, and reports on the second half."""
    half, shown = None, time.monotonic()
    while (status := cluster.status())["totals"]["written_bytes"] < total:
        assert all(worker.is_alive() for worker in workers), "a worker failed"
        done = status["totals"]["written_bytes"] / total
        half = half or (status if done >= 0.5 else None)
        if time.monotonic() > shown + 10:
            shown, pool = time.monotonic(), status["pool"]
            print(
                f"{done:4.0%} written, pool {pool['used_bytes'] / pool['capacity_bytes']:.0%} full",
                file=sys.stderr,
            )
        time.sleep(0.5)
    assert half
    destaged = status["totals"]["destaged_bytes"] - half["totals"]["destaged_bytes"]
    cleaned = status["totals"]["cleaned_bytes"] - half["totals"]["cleaned_bytes"]
    device = (pool_written(status) - pool_written(half)) / COPIES
    print(
        f"second half: {destaged // MIB} MiB destaged; for each byte, the cleaner wrote "
        f"{cleaned / destaged:.2f}, and the pool's devices {device / destaged:.2f} a copy"
    )


def churn(cluster: Cluster, options: Any) -> None:
    cluster.up(
        hosts=HOSTS,
        pool_size=f"{options.pool_mib}M",
        log_size=f"{options.log_mib}M",
        node_cache="64M",
        host_memory="256M",
    )
    print("etcd when new:", dict(records(cluster)))
    capacity = cluster.status()["pool"]["capacity_bytes"] // COPIES
    # A snapshot comes to hold about half as much again as its clone.
    own = int(capacity / BLOCK * options.fill / 100 / (options.clones + options.snapshots / 2 + 2))
    cluster.create("image", 2 * own * BLOCK)
    cluster.write("image", 0, b"".join(contents(0, block, IMAGE) for block in range(2 * own)))
    cluster.cli("snapshot", "create", "image@v1")
    cluster.cli("clone", "image@v1", "c", "--count", options.clones)

    barrier = multiprocessing.Barrier(options.workers + 1, timeout=600)
    stop = multiprocessing.Event()
    results: multiprocessing.Queue[tuple[int, int]] = multiprocessing.Queue()
    shared = barrier, stop, results
    workers = [
        multiprocessing.Process(target=work, args=(cluster, options, i, own, shared), daemon=True)
        for i in range(options.workers)
    ]
    for worker in workers:
        worker.start()
    barrier.wait()
    start = time.monotonic()
    watch(cluster, int(capacity * (options.fill / 100 + options.turns)), workers)
    stop.set()
    counts = [results.get(timeout=600) for _ in workers]
    live = (sum(blocks for blocks, _ in counts) + 2 * own) * BLOCK
    print(
        f"{options.turns} times the capacity in {time.monotonic() - start:.0f} s; live data "
        f"{live / capacity:.0%} of the pool; {sum(n for _, n in counts)} writes refused"
    )

    def used() -> int:
        return int(cluster.status()["pool"]["used_bytes"])

    for waited in range(0, 61, 15):
        time.sleep(15 if waited else 0)
        print(f"idle for {waited} s: used / (live * copies) = {used() / live / COPIES:.3f}")
    barrier.wait()
    for worker in workers:
        worker.join()
        assert worker.exitcode == 0, "a worker failed"
    cluster.cli("snapshot", "rm", "image@v1")
    cluster.cli("disk", "rm", "image")
    start = time.monotonic()
    wait_until(lambda: used() == 0, "an empty pool")
    print(f"every read was right; empty {time.monotonic() - start:.1f} s after the last removal")
    wait_until(lambda: not records(cluster)["layer"], "the last layer's record to go")
    print("etcd at the end:", dict(records(cluster)))


def latency(cluster: Cluster, options: Any) -> None:
    # The trims are few, so that the cleaner has no time for them before the storm.
    size, piece = options.pool_mib * MIB, MIB
    cluster.up(hosts=HOSTS, pool_size=f"{4 * options.pool_mib}M", log_size="256M")

    def storm(label: str) -> None:
        cleaned = cluster.status()["totals"]["cleaned_bytes"]
        report = cluster.json(
            "bench",
            "storm",
            "--desktops",
            30 * HOSTS,
            "--seconds",
            10,
            "--images",
            1,
            "--clones",
            0,
            "--snapshots",
            0,
        )
        report = report["tally"]["latencies"]
        cleaned = cluster.status()["totals"]["cleaned_bytes"] - cleaned
        print(
            f"{label:9} {cleaned // MIB:5} MiB cleaned, p99: "
            f"writes {report['writes']['p99_ms']:.2f} ms, reads {report['reads']['p99_ms']:.2f} ms"
        )

    for _ in range(3):
        cluster.create("old", size)
        cluster.write("old", 0, FILLER * (size // BLOCK))
        cluster.cli("disk", "detach", "old")
        storm("quiet")
        client = cluster.open(cluster.attach("old"))
        for offset in range(0, size, piece):
            client.trim(piece * 5 // 8, offset)
        client.shutdown()
        cluster.cli("disk", "detach", "old")
        storm("cleaning")
        cluster.cli("disk", "rm", "old")


def removal(cluster: Cluster, options: Any) -> None:
    cluster.up(hosts=HOSTS, log_size="256M")
    cluster.create("image")
    cluster.cli("snapshot", "create", "image@v1")
    cluster.cli("clone", "image@v1", "c", "--count", options.clones)
    names = [f"c-{number:04}" for number in range(1, options.clones + 1)]
    for host in range(HOSTS):
        cluster.cli("disk", "attach", *names[host::HOSTS], "--host", f"host{host}")
        for name in names[host::HOSTS]:
            cluster.write(name, 0, FILLER * 4, host=f"host{host}")
    start = time.monotonic()
    cluster.cli("disk", "rm", *names)
    print(f"{len(names)} attached disks removed in {time.monotonic() - start:.1f} s")


def main() -> None:
    tests = {test.__name__: test for test in (churn, latency, removal)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("test", choices=tests)
    parser.add_argument("--clones", type=int, default=2000)
    parser.add_argument("--snapshots", type=int, default=50)
    parser.add_argument("--pool-mib", type=int, default=2048, help="of each of three nodes")
    parser.add_argument("--log-mib", type=int, default=64)
    parser.add_argument("--fill", type=int, default=80, help="live data, in percent of the pool")
    parser.add_argument(
        "--skew", type=int, default=90, help="90: 90%% of writes go to 10%% of blocks"
    )
    parser.add_argument("--turns", type=float, default=10, help="how many capacities to write")
    parser.add_argument("--mib-per-second", type=float, default=56, help="of all the clones")
    parser.add_argument("--workers", type=int, default=8)
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        tests[options.test](cluster, options)


if __name__ == "__main__":
    main()
