"""Running totals of what a machine and the benchmark's processes on it have used, from /proc."""

from __future__ import annotations

import contextlib
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[1]))

from procfs import TICKS, device_under, task  # noqa: E402


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def thread_seconds(pid: int) -> dict[str, float]:
    """Threads of one name are added up."""
    seconds: dict[str, float] = {}
    for folder in Path(f"/proc/{pid}/task").glob("*"):
        try:
            thread = task(pid, int(folder.name))
        except OSError:
            continue  # it has just ended
        name = thread.name.rstrip("-0123456789")
        seconds[name] = seconds.get(name, 0) + thread.cpu_seconds
    return seconds


def queued_seconds(pid: int) -> dict[str, float]:
    """How long its threads were ready to run and had no core, likewise."""
    seconds: dict[str, float] = {}
    for folder in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            name = (folder / "comm").read_text().rstrip("-0123456789\n")
            waited = int((folder / "schedstat").read_text().split()[1])
            seconds[name] = seconds.get(name, 0) + waited / 1e9
    return seconds


class Usage:
    def __init__(self, data: Path, processes: dict[str, subprocess.Popen[bytes]]) -> None:
        self.data = data
        self.processes = processes
        self.samples: list[dict[str, Any]] = []

    def sample(self, second: int) -> None:
        user, nice, system, _, _, irq, softirq, stolen = map(int, rows("/proc/stat")[0][1:9])
        disk = device_under(self.data)
        links = [row for row in rows("/proc/net/dev")[2:] if row[0] != "lo"]
        pids = {name: each.pid for name, each in self.processes.items() if each.poll() is None}
        self.samples.append(
            {
                "second": second,
                "cores": os.cpu_count(),
                "busy_seconds": (user + nice + system + irq + softirq) / TICKS,
                "stolen_seconds": stolen / TICKS,
                "disk_busy_seconds": disk.busy_seconds,
                "disk_read_bytes": disk.read_bytes,
                "disk_written_bytes": disk.written_bytes,
                "disk_writes": disk.writes,
                "disk_write_seconds": disk.write_seconds,
                "received_bytes": {link[0]: int(link[1]) for link in links},
                "sent_bytes": {link[0]: int(link[9]) for link in links},
                "threads": {name: thread_seconds(pid) for name, pid in pids.items()},
                "queued": {name: queued_seconds(pid) for name, pid in pids.items()},
            }
        )
