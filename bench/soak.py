#!/usr/bin/python3
"""Two hundred days of a small site, in compressed time, with every byte that is read checked.

Each morning the desktops boot together, on another host than the day before. They work, and are
snapshotted at night; seven snapshots are kept. At weekends the pool is idle, and a quarter of them
are reset. Each month the image and the other desktops are patched, and the old image is removed.
After a quarter of the days those others are flattened, and halfway a drive is lost.

It exits 1 unless each figure levels off. $MILLPOND is the program. --plot needs python3-matplotlib.
"""

from __future__ import annotations

import argparse
import base64
import importlib.util
import json
import random
import re
import statistics
import sys
import time
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import procfs
from checked_disk import BLOCK, CheckedDisk, runs_over
from scratch_cluster import KIB, MIB, Cluster, scratch_cluster

SYSTEM, PROFILE = range(0, 8192), range(8192, 12288)  # in blocks
BOOT = [(first, 1 + first // 8 % 8) for first in random.Random(0).sample(SYSTEM[::8], 200)]
HOSTS, KEPT, WEEKEND_SECONDS = 2, 7, 12
# For each panel of the plot: its figures, and by how much their medians may rise from the third
# quarter of the days to the last.
PANELS = {
    "Memory of the largest process, MiB": (["host", "node", "manager"], 1.1),
    "Records in etcd, KiB": (["metadata", "history"], 1.1),
    "Segments, with their copies": (["segments"], 1.15),
    "Pool in use, MiB": (["pool"], 1.1),
    "The morning's read p99, ms": (["p99"], 1.5),
}
# Records that expire by the clock, which is not compressed. They are plotted, but not judged.
HISTORY = (b"audit", b"busiest", b"receipt", b"usage")
Figures = dict[str, float]


class Site:
    def __init__(self, cluster: Cluster, count: int, compresses: bool) -> None:
        self.cluster, self.version = cluster, 0
        cluster.up(nodes=4, hosts=HOSTS, log_size="64M", pool_size="4G", node_cache="32M",
                   host_memory="256M", host_cache="128M", repair_delay="5s", cold_after="8s")
        self.image = CheckedDisk(cluster, "golden", bytes(PROFILE.stop * BLOCK), compresses)
        cluster.create("golden", len(self.image.contents))
        with self.image.open():
            self.image.write(runs_over(0, PROFILE.stop))
        cluster.cli("snapshot", "create", "golden@v0")
        cluster.cli("clone", "golden@v0", "desk", "--count", count)
        names = [disk["name"] for disk in cluster.json("disk", "ls", "desk-")]
        self.desktops = [CheckedDisk(cluster, name, self.image.contents, compresses)
                         for name in names]
        self.pooled, self.persistent = self.desktops[: count // 4], self.desktops[count // 4 :]
        self.checksums: dict[str, int] = {}  # of the snapshots

    def boot(self, number: int, day: int) -> list[float]:
        desktop, waits = self.desktops[number].open((number + day) % HOSTS), []
        for run in BOOT:
            start = time.monotonic()
            desktop.check(*run)
            waits.append(time.monotonic() - start)
        return waits

    def morning(self, day: int) -> float:
        with ThreadPoolExecutor(len(self.desktops)) as threads:
            boots = threads.map(lambda number: self.boot(number, day), range(len(self.desktops)))
            return 1000 * statistics.quantiles([wait for boot in boots for wait in boot], n=100)[98]

    def work(self, patches: bool) -> None:
        for desktop in self.desktops:
            with desktop:
                desktop.scatter(PROFILE, len(PROFILE) // 20)
                desktop.write([(desktop.chance.choice(PROFILE[::64]), 64)])
                if patches and desktop in self.persistent:
                    desktop.write(desktop.chance.sample(BOOT, len(BOOT) // 3))

    def patch_image(self) -> None:
        with self.image.open():
            self.image.write(self.image.chance.sample(BOOT, len(BOOT) // 3))
        self.version += 1
        self.cluster.cli("snapshot", "create", f"golden@v{self.version}")
        self.cluster.cli("snapshot", "rm", f"golden@v{self.version - 1}")

    def night(self, day: int) -> None:
        taken = {f"{each.name}@d{day}": zlib.crc32(each.contents) for each in self.desktops}
        self.cluster.cli("snapshot", "create", *taken)
        self.checksums.update(taken)
        if day > KEPT:
            expired = [f"{each.name}@d{day - KEPT}" for each in self.desktops]
            self.check_snapshot(expired[day % len(expired)])
            self.cluster.cli("snapshot", "rm", *expired)
            for name in expired:
                del self.checksums[name]

    def weekend(self) -> None:
        names = [desktop.name for desktop in self.pooled]
        self.cluster.cli("disk", "reset", *names, "--to", f"golden@v{self.version}")
        for desktop in self.pooled:
            desktop.contents[:] = self.image.contents
        time.sleep(WEEKEND_SECONDS)

    def lose_a_drive(self) -> None:
        self.cluster.kill("node1")
        self.cluster.wipe("node1")
        self.cluster.start("node1")
        self.cluster.wait_for_health("ok")
        self.check_all()

    def check_snapshot(self, name: str) -> None:
        assert zlib.crc32(self.cluster.read(name)) == self.checksums[name], f"{name} is wrong"

    def check_all(self) -> None:
        for name in self.checksums:
            self.check_snapshot(name)
        for desktop in self.desktops:
            with desktop.open():
                desktop.check()
        self.cluster.cli("check")

    def count_segments(self) -> float:
        opener, count = urllib.request.build_opener(urllib.request.ProxyHandler({})), 0.0
        for node in self.cluster.settings()["node"].values():
            text = opener.open(f"http://{node['metrics_address']}/metrics").read().decode()
            count += sum(map(float, re.findall(r"^millpond_pool_segments\S* (\S+)$", text, re.M)))
        return count

    def figures(self) -> Figures:
        records = json.loads(self.cluster.etcdctl("get", "", "--prefix", "-w", "json"))["kvs"]
        sizes = {True: 0, False: 0}
        for record in records:
            key, value = base64.b64decode(record["key"]), base64.b64decode(record["value"])
            sizes[key.split(b"/")[1] in HISTORY] += len(key) + len(value)
        figures = {
            "metadata": sizes[False] / KIB,
            "history": sizes[True] / KIB,
            "segments": self.count_segments(),
            "pool": self.cluster.status()["pool"]["used_bytes"] / MIB,
        }
        for process in self.cluster.processes().values():
            resident = procfs.task(process["pid"]).resident_bytes / MIB
            figures[process["role"]] = max(figures.get(process["role"], 0), resident)
        return figures

    def pass_a_day(self, day: int, days: int) -> Figures:
        p99 = self.morning(day)
        self.work(patches=day % 30 == 10)
        if day % 30 == 10:
            self.patch_image()
        self.night(day)
        if day == days // 4:
            self.cluster.cli("disk", "flatten", "--no-wait", *(d.name for d in self.persistent))
        if day == days // 2:
            self.lose_a_drive()
        if day % 7 == 0:
            self.weekend()
        return {"day": day, "p99": p99, **self.figures()}


def levels_off(days: list[Figures]) -> bool:
    quarter, all_do = len(days) // 4, True
    for names, most_rise in PANELS.values():
        for name in (each for each in names if each != "history"):
            third = statistics.median(day[name] for day in days[-2 * quarter : -quarter])
            last = statistics.median(day[name] for day in days[-quarter:])
            all_do &= (is_level := last <= third * most_rise)
            print(f"{name:9} {third:8.1f} then {last:8.1f}  {'level' if is_level else 'RISING'}")
    return all_do


def plot(days: list[Figures], picture: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(15, 3), layout="constrained")
    for axes, (title, (names, _)) in zip(figure.subplots(1, len(PANELS)), PANELS.items()):
        for name in names:
            axes.plot([day["day"] for day in days], [day[name] for day in days], lw=1, label=name)
        axes.set(title=title, xlabel="day", ylim=(0, None))
        if len(names) > 1:
            axes.legend()
    figure.savefig(picture, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--days", type=int, default=200)
    parser.add_argument("--desktops", type=int, default=8, help="of 48 MiB each")
    parser.add_argument("--compressible", action="store_true", help="so cold data is recompressed")
    parser.add_argument("--plot", type=Path, metavar="PNG")
    options = parser.parse_args()
    if min(options.days, options.desktops) < 4:
        parser.error("it needs at least 4 days and 4 desktops")
    if options.plot and not importlib.util.find_spec("matplotlib"):
        parser.error("--plot needs python3-matplotlib")
    days = []
    with scratch_cluster() as cluster:
        site = Site(cluster, options.desktops, options.compressible)
        for day in range(1, options.days + 1):
            days.append(site.pass_a_day(day, options.days))
            print(json.dumps({name: round(x, 1) for name, x in days[-1].items()}), flush=True)
        site.check_all()
    print("every byte was right")
    if options.plot:
        plot(days, options.plot)
    sys.exit(0 if levels_off(days) else 1)


if __name__ == "__main__":
    main()
