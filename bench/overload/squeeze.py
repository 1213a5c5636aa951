"""Takes CPU, drive speed or network away from a cluster's nodes. It needs root."""

from __future__ import annotations

import os
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from links import Links, ports_of, shell
from scratch_cluster import MIB, Cluster

CGROUPS = Path("/sys/fs/cgroup")
UNIFIED = (CGROUPS / "cgroup.controllers").exists()
LEAST_CPU_QUOTA_US = 1000


def drive_under(folder: Path) -> str:
    """The numbers of the whole drive, since a partition cannot be throttled."""
    number = folder.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    if not device.exists():
        raise SystemExit(f"{folder} is on no block device: set TMPDIR")
    return ((device.parent if (device / "partition").exists() else device) / "dev").read_text()[:-1]


class Squeeze:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._groups: dict[Path, Path] = {}  # each with the one that its process came from
        self._links = Links()

    def cpu(self, node: str, cores: float) -> None:
        quota, period = LEAST_CPU_QUOTA_US, round(LEAST_CPU_QUOTA_US / cores)
        self._confine(node, "cpu", {"cpu.max": f"{quota} {period}"} if UNIFIED else
                      {"cpu.cfs_period_us": str(period), "cpu.cfs_quota_us": str(quota)})

    def drive(self, node: str, mib: int) -> None:
        """For writes, to the log and the pool together."""
        drive = drive_under(self.cluster.dir)
        self._confine(node, "blkio", {"io.max": f"{drive} wbps={mib * MIB}"} if UNIFIED else
                      {"blkio.throttle.write_bps_device": f"{drive} {mib * MIB}"})

    def link(self, node: str, mib: int) -> None:
        self._links.cap(self._pid(node), mib * MIB)

    def lose(self, node: str, percent: int) -> None:
        """Of the packets to and from its ports. Its own calls to the managers still pass."""
        shell("nft add table ip squeeze")
        shell("nft add chain ip squeeze arriving { type filter hook input priority 0 ; }")
        ports = ",".join(ports_of(self._pid(node)))
        for side in ("dport", "sport"):
            shell(f"nft add rule ip squeeze arriving tcp {side} {{ {ports} }} "
                  f"numgen random mod 100 <= {percent - 1} drop")

    def release(self) -> None:
        """Lifts the limits on CPU and drives."""
        while self._groups:
            group, home = self._groups.popitem()
            for pid in (group / "cgroup.procs").read_text().split():
                (home / "cgroup.procs").write_text(pid)
            group.rmdir()

    def _pid(self, node: str) -> int:
        return int(self.cluster.processes()[node]["pid"])

    def _confine(self, node: str, controller: str, settings: dict[str, str]) -> None:
        pid = self._pid(node)
        root = CGROUPS if UNIFIED else CGROUPS / controller
        lines = [line.split(":") for line in Path(f"/proc/{pid}/cgroup").read_text().split()]
        home = next(path for _, names, path in lines if UNIFIED or controller in names.split(","))
        group = root / f"millpond-bench-{pid}"
        group.mkdir()
        self._groups[group] = root / home[1:]
        for name, value in (settings | {"cgroup.procs": str(pid)}).items():
            (group / name).write_text(value)


@contextmanager
def squeezing(cluster: Cluster) -> Iterator[Squeeze]:
    squeeze = Squeeze(cluster)
    try:
        yield squeeze
    finally:
        squeeze.release()
