"""A disk whose contents are remembered, so that every byte read from it is checked."""

from __future__ import annotations

import random
from typing import Iterable

from scratch_cluster import KIB, MIB, Cluster, assert_same

BLOCK = 4 * KIB
Run = tuple[int, int]  # a first block, and a count


def runs_over(first: int, count: int) -> list[Run]:
    return [(at, min(256, first + count - at)) for at in range(first, first + count, 256)]


class CheckedDisk:
    def __init__(self, cluster: Cluster, name: str, contents: bytes | bytearray,
                 compresses: bool = False) -> None:
        self.cluster, self.name, self.contents = cluster, name, bytearray(contents)
        self.chance, self.compresses = random.Random(name), compresses

    def open(self, host: int = 0) -> CheckedDisk:
        self.client = self.cluster.open(self.name, f"host{host}")
        return self

    def __enter__(self) -> CheckedDisk:
        return self

    def __exit__(self, *_: object) -> None:
        self.client.shutdown()

    def new_data(self, count: int) -> bytes:
        """If it compresses, LZ4 leaves a half of it, and zstd a quarter."""
        if not self.compresses:
            return self.chance.randbytes(count * BLOCK)
        halves = (self.chance.randbytes(BLOCK // 4).hex().encode() for _ in range(count))
        return b"".join(half.ljust(BLOCK) for half in halves)

    def write(self, runs: Iterable[Run]) -> None:
        """The runs must not overlap."""
        cookies = []
        for first, count in runs:
            data = self.new_data(count)
            self.contents[first * BLOCK : (first + count) * BLOCK] = data
            cookies.append(self.client.aio_pwrite(data, first * BLOCK))
            while self.client.aio_in_flight() > 16:
                self.client.poll(-1)
        while self.client.aio_in_flight():
            self.client.poll(-1)
        assert all(self.client.aio_command_completed(cookie) for cookie in cookies)

    def scatter(self, blocks: range, count: int) -> None:
        self.write((block, 1) for block in self.chance.sample(blocks, count))

    def check(self, first: int = 0, count: int | None = None) -> None:
        end = len(self.contents) if count is None else (first + count) * BLOCK
        for at in range(first * BLOCK, end, 4 * MIB):
            expected = self.contents[at : min(end, at + 4 * MIB)]
            assert_same(self.client.pread(len(expected), at), expected, f"{self.name} from {at}")
