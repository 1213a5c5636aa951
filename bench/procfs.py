"""What Linux has counted for a process, a thread or a block device."""

from __future__ import annotations

import os
from pathlib import Path
from typing import NamedTuple

TICKS = os.sysconf("SC_CLK_TCK")
SECTOR = 512


class Task(NamedTuple):
    name: str
    cpu_seconds: float
    resident_bytes: int


def task(pid: int, thread: int | None = None) -> Task:
    """A process with all its threads, or one of them."""
    file = Path(f"/proc/{pid}/stat" if thread is None else f"/proc/{pid}/task/{thread}/stat")
    head, _, tail = file.read_text().rpartition(")")
    fields = tail.split()
    return Task(
        name=head.partition("(")[2],
        cpu_seconds=(int(fields[11]) + int(fields[12])) / TICKS,
        resident_bytes=int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
    )


class Cores(NamedTuple):
    idle_seconds: float
    stolen_seconds: float


def own_cores() -> Cores:
    """Summed over the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    ticks = [list(map(int, counts)) for name, *counts in lines if name in names]
    return Cores(
        idle_seconds=sum(core[3] + core[4] for core in ticks) / TICKS,
        stolen_seconds=sum(core[7] for core in ticks) / TICKS,
    )


class Device(NamedTuple):
    reads: int = 0  # before the kernel merged any
    read_bytes: int = 0
    writes: int = 0
    written_bytes: int = 0
    write_seconds: float = 0
    busy_seconds: float = 0  # with any request under way


def device_under(folder: Path) -> Device:
    """What the folder's block device has done so far, for anyone. Zeros if it has none."""
    number = folder.stat().st_dev
    counters = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")
    if not counters.exists():
        return Device()
    fields = [int(field) for field in counters.read_text().split()]
    return Device(
        reads=fields[0] + fields[1],
        read_bytes=fields[2] * SECTOR,
        writes=fields[4],
        written_bytes=fields[6] * SECTOR,
        write_seconds=fields[7] / 1000,
        busy_seconds=fields[9] / 1000,
    )
