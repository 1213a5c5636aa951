#!/usr/bin/python3
"""A quiet disk beside disks that overwrite their data flat out, in a pool that is well filled.

The quiet disk writes 4 KiB twenty times a second. All are on one host, and every byte
is read back at the end. Small pools keep more back, and reach their limit at about 82%.
"""

from __future__ import annotations

import argparse
import errno
import multiprocessing
import random
import struct
import time
from dataclasses import dataclass, field
from typing import Any

import nbd
from scratch_cluster import KIB, MIB, Cluster, assert_same, scratch_cluster

COPIES = 2
NOISE = random.Random(0).randbytes(4 * MIB)


@dataclass
class Tally:
    waits: list[float] = field(default_factory=list)
    refused: int = 0

    def __str__(self) -> str:
        waits = sorted(self.waits)
        p50, p99, most = (waits[int(part * (len(waits) - 1))] * 1000 for part in (0.5, 0.99, 1))
        return (
            f"{len(waits)} writes, {self.refused} refused; "
            f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, longest {most:.0f} ms"
        )


class Writer:
    """Writes a disk in pieces of one length, never two at once in one place."""

    def __init__(self, cluster: Cluster, name: str, size: int, length: int) -> None:
        cluster.create(name, size)
        self.client, self.name, self.length = cluster.open(name), name, length
        self.versions: list[int | None] = [0] * (size // length)  # None: partly written, perhaps
        self.flying: dict[int, tuple[int, int, float]] = {}
        self.written = 0
        self.tally = Tally()

    def contents(self, piece: int, version: int) -> bytes:
        if version == 0:
            return bytes(self.length)
        return struct.pack("<2q", piece, version) + NOISE[16 : self.length]

    def send(self, piece: int, depth: int) -> None:
        if all(piece != other for other, _, _ in self.flying.values()):
            self.written += 1
            data = self.contents(piece, self.written)
            cookie = self.client.aio_pwrite(data, piece * self.length)
            self.flying[cookie] = piece, self.written, time.monotonic()
        self.drain(depth - 1)

    def drain(self, most: int = 0) -> None:
        while len(self.flying) > most:
            if not (cookie := self.client.aio_peek_command_completed()):
                self.client.poll(-1)
                continue
            piece, version, sent = self.flying.pop(cookie)
            self.tally.waits.append(time.monotonic() - sent)
            try:
                self.client.aio_command_completed(cookie)
                self.versions[piece] = version
            except nbd.Error as error:
                assert error.errnum == errno.ENOSPC, error
                self.tally.refused += 1
                if self.length > 256 * KIB:
                    self.versions[piece] = None
                time.sleep(0.01)

    def check(self) -> None:
        self.drain()
        for piece, version in enumerate(self.versions):
            if version is not None:
                read = self.client.pread(self.length, piece * self.length)
                assert_same(read, self.contents(piece, version), f"{self.name}:{piece}")
        self.client.shutdown()


def overwrite(cluster: Cluster, options: Any, number: int, size: int, shared: Any) -> None:
    filled, results = shared
    writer = Writer(cluster, f"busy{number}", size, options.kib * KIB)
    chance = random.Random(number)
    for piece in range(len(writer.versions)):
        writer.send(piece, options.depth)
        if writer.tally.refused:
            break
    filled.wait()
    for seconds in options.warm_up, options.seconds:
        writer.tally = Tally(refused=writer.tally.refused)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            writer.send(chance.randrange(len(writer.versions)), options.depth)
    writer.check()
    results.put(writer.tally)


def measure(cluster: Cluster, options: Any) -> None:
    cluster.up(hosts=1, pool_size=f"{options.pool_mib}M", log_size=f"{options.log_mib}M")
    quiet = Writer(cluster, "quiet", MIB, 4 * KIB)
    time.sleep(2)  # for the room that is kept back
    capacity = cluster.status()["pool"]["capacity_bytes"] // COPIES
    size = capacity * options.live // 100 // options.disks // MIB * MIB
    filled = multiprocessing.Barrier(options.disks + 1, timeout=600)
    results: multiprocessing.Queue[Tally] = multiprocessing.Queue()
    workers = [
        multiprocessing.Process(
            target=overwrite, args=(cluster, options, i, size, (filled, results)), daemon=True
        )
        for i in range(options.disks)
    ]
    for worker in workers:
        worker.start()
    filled.wait()
    time.sleep(options.warm_up)
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        quiet.send(quiet.written % len(quiet.versions), 1)
        time.sleep(0.05)
    quiet.check()
    tallies = [results.get(timeout=600) for _ in workers]
    busy = Tally([w for each in tallies for w in each.waits], sum(t.refused for t in tallies))
    speed = max(len(busy.waits) - busy.refused, 0) * options.kib / KIB / options.seconds
    print(f"{options.live}% live of {capacity // MIB} MiB; every read was right")
    print(f"quiet: {quiet.tally}\nbusy:  {busy}; {speed:.1f} MiB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--live", type=int, default=64, help="in percent of the pool's capacity")
    parser.add_argument("--disks", type=int, default=4, help="that are busy")
    parser.add_argument("--kib", type=int, default=64, help="in each of their writes")
    parser.add_argument("--depth", type=int, default=32)
    parser.add_argument("--pool-mib", type=int, default=512, help="of each of three nodes")
    parser.add_argument("--log-mib", type=int, default=64)
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        measure(cluster, options)


if __name__ == "__main__":
    main()
