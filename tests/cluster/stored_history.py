"""Writes a manager's files of disks' histories, from docs/dev/formats/disk-history.md alone."""

import struct
from pathlib import Path
from typing import Iterable

from cluster import Cluster

CAUSES = {"": 0, "credits": 10}
MASK = 2**64 - 1


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


def file_of(cluster: Cluster, manager: str, disk: int, start: int) -> Path:
    x = (disk * 0x9E3779B97F4A7C15) & MASK
    x = ((x ^ (x >> 30)) * 0xBF58476D1CE4E5B9) & MASK
    x = ((x ^ (x >> 27)) * 0x94D049BB133111EB) & MASK
    day = cluster.dir / f"history-{manager}" / str(start // 86400)
    day.mkdir(parents=True, exist_ok=True)
    return day / str((x ^ (x >> 31)) % 256)


def store_periods(
    cluster: Cluster, manager: str, name: str, periods: Iterable[tuple[int, int, str]]
) -> None:
    """Each is a start, its requests' milliseconds, and a cause."""
    disk, host = int(cluster.json("disk", "info", name)["id"], 16), crc32c(b"host0")
    for start, ms, cause in periods:
        shift = max(0, (1000 * ms).bit_length() - 4)
        grade = 8 * shift + (1000 * ms >> shift)
        fields = (disk, start, 1, host, host if cause else 0, 300, 600, 1200, 2400)
        row = struct.pack("<Q8I4B", *fields, grade, grade, grade, CAUSES[cause])
        with file_of(cluster, manager, disk, start).open("ab") as file:
            file.write(row + struct.pack("<I", crc32c(row)))
