"""Running totals of what a machine and the benchmark's processes on it have used, from /proc."""

from __future__ import annotations

import os
import subprocess
from pathlib import Path
from typing import Any

TICKS = os.sysconf("SC_CLK_TCK")
SECTOR = 512


def rows(path: str | Path) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def thread_seconds(pid: int) -> dict[str, float]:
    """Threads of one name are added up."""
    seconds: dict[str, float] = {}
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        try:
            head, _, tail = (thread / "stat").read_text().rpartition(")")
        except OSError:
            continue  # it has just ended
        name = head.partition("(")[2].rstrip("-0123456789")
        seconds[name] = seconds.get(name, 0) + sum(map(int, tail.split()[11:13])) / TICKS
    return seconds


class Usage:
    def __init__(self, data: Path, processes: dict[str, subprocess.Popen[bytes]]) -> None:
        device = data.stat().st_dev
        self.device = [str(os.major(device)), str(os.minor(device))]
        self.processes = processes
        self.samples: list[dict[str, Any]] = []

    def sample(self, second: int) -> None:
        user, nice, system, _, _, irq, softirq, stolen = map(int, rows("/proc/stat")[0][1:9])
        disk = next((row for row in rows("/proc/diskstats") if row[:2] == self.device), ["0"] * 14)
        links = [row for row in rows("/proc/net/dev")[2:] if row[0] != "lo"]
        self.samples.append(
            {
                "second": second,
                "cores": os.cpu_count(),
                "busy_seconds": (user + nice + system + irq + softirq) / TICKS,
                "stolen_seconds": stolen / TICKS,
                "disk_read_bytes": int(disk[5]) * SECTOR,
                "disk_written_bytes": int(disk[9]) * SECTOR,
                "disk_writes": int(disk[7]),
                "disk_write_seconds": int(disk[10]) / 1000,
                "received_bytes": {link[0]: int(link[1]) for link in links},
                "sent_bytes": {link[0]: int(link[9]) for link in links},
                "threads": {
                    name: thread_seconds(process.pid)
                    for name, process in self.processes.items()
                    if process.poll() is None
                },
            }
        )
