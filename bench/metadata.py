#!/usr/bin/python3
"""Times operators' commands, takeover and a cold start on a local cluster with many disks.

    bench/metadata.py DIR --disks 12000 --hosts 400 --attach 12000
    bench/metadata.py DIR --disks 120000 --hosts 40 --attach 1200 --commit-rates 2000 8000

Prints one line a measurement, with the CPU time that the managers and etcd spent on it.
DIR must not exist, and is removed at the end.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

BUILD = Path(__file__).resolve().parents[1] / "build"
IMAGES = 30
NAMES_PER_COMMAND = 20000


class Site:
    def __init__(self, directory: Path) -> None:
        self.dir = directory
        self.config = directory / "millpond.toml"
        self.processes: list[Any] = []

    def cli(self, *words: object, check: bool = True) -> str:
        command = [str(word) for word in (BUILD / "millpond", *words)]
        environment = dict(os.environ, MILLPOND_CONFIG=str(self.config))
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if check and result.returncode != 0:
            raise SystemExit(f"{' '.join(command[:4])} failed: {result.stderr[:1000]}")
        return result.stdout

    def json(self, *words: object) -> Any:
        return json.loads(self.cli(*words, "--json", check=False))

    def up(self, *flags: object) -> None:
        self.cli("dev", "up", self.dir, *flags)
        self.processes = self.json("dev", "ps", self.dir)

    def running(self) -> list[int]:
        return [process["pid"] for process in self.json("dev", "ps", self.dir) if process["pid"]]

    def usage(self) -> tuple[Counter[str], Counter[str]]:
        """CPU ticks and resident pages, by role."""
        ticks: Counter[str] = Counter()
        pages: Counter[str] = Counter()
        for process in self.processes:
            if process["role"] in ("manager", "etcd"):
                fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
                ticks[process["role"]] += int(fields[11]) + int(fields[12])
                pages[process["role"]] += int(fields[21])
        return ticks, pages

    @contextmanager
    def timed(self, what: str) -> Iterator[None]:
        before, began = self.usage()[0], time.monotonic()
        yield
        took = time.monotonic() - began
        ticks, pages = self.usage()
        costs = (
            f"{role} {(ticks[role] - before[role]) / os.sysconf('SC_CLK_TCK'):6.2f} s "
            f"{pages[role] * os.sysconf('SC_PAGE_SIZE') >> 20:5} MiB"
            for role in ("manager", "etcd")
        )
        print(f"{what:40} {took:7.2f} s   ", "   ".join(costs), flush=True)

    def time(self, what: str, *words: object) -> None:
        # A listing at an unchanged revision would not ask etcd at all.
        self.cli("disk", "create", f"change{time.monotonic_ns()}", "--size", "1M")
        with self.timed(what):
            self.cli(*words, check=words[0] != "status")


def wait_until(done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 600
    while not done():
        if time.monotonic() > deadline:
            raise SystemExit("gave up waiting")
        time.sleep(0.05)


def populate(site: Site, disks: int) -> list[str]:
    for image in range(IMAGES):
        site.cli("disk", "create", f"golden{image}", "--size", "40G")
        site.cli("snapshot", "create", f"golden{image}@v1")
    names: list[str] = []
    with site.timed(f"clone {disks} in {IMAGES} commands"):
        for image in range(IMAGES):
            site.cli("clone", f"golden{image}@v1", f"desk{image}", "--count", disks // IMAGES)
            names += (f"desk{image}-{n + 1:04}" for n in range(disks // IMAGES))
    return names


def measure_commands(site: Site, names: list[str]) -> None:
    site.time("status", "status")
    site.time("disk ls", "disk", "ls", "--json")
    site.time("disk info", "disk", "info", names[0])
    site.time("snapshot create, attached", "snapshot", "create", f"{names[0]}@s")
    site.time("snapshot ls", "snapshot", "ls", "golden0")
    site.time("clone 2000", "clone", "golden0@v1", "lab", "--count", 2000)
    lab = [f"lab-{n + 1:04}" for n in range(2000)]
    site.time("disk reset 2000", "disk", "reset", *lab)
    site.time("disk rm 2000", "disk", "rm", *lab)


def measure_failures(site: Site, attached: int) -> None:
    def served() -> int:
        return sum(host["disks"] for host in site.json("status")["hosts"] if host["up"])

    def takeovers() -> int:
        return sum(log.read_text().count("taking over disk") for log in site.dir.glob("logs/host*"))

    hosts = site.json("status")["hosts"]
    stranded: int = next(host["disks"] for host in hosts if host["name"] == "host0")
    victim = next(process["pid"] for process in site.processes if process["name"] == "host0")
    expected = takeovers() + stranded
    with site.timed(f"takeover of {stranded} disks"):
        os.kill(victim, signal.SIGKILL)
        wait_until(lambda: takeovers() >= expected)
    for pid in site.running():
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not site.running())
    site.processes = []
    with site.timed(f"cold start, until {attached} disks serve"):
        site.up()
        wait_until(lambda: served() >= attached)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dir", type=Path)
    parser.add_argument("--disks", type=int, default=12000)
    parser.add_argument("--attach", type=int, default=1200)
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--managers", type=int, default=1)
    parser.add_argument("--etcd", type=int, default=1)
    parser.add_argument("--commit-rates", type=int, nargs="*", default=[])
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    site = Site(options.dir.resolve())
    try:
        site.up("--hosts", options.hosts, "--managers", options.managers, "--etcd", options.etcd,
                "--log-size", "128M", "--pool-size", "4G")
        names = populate(site, options.disks)[:options.attach]
        with site.timed(f"attach {len(names)}"):
            for first in range(0, len(names), NAMES_PER_COMMAND):
                site.cli("disk", "attach", *names[first:first + NAMES_PER_COMMAND])
        with site.timed("idle"):
            time.sleep(30)
        measure_commands(site, names)
        for rate in options.commit_rates:
            program = next(BUILD.glob("bench/**/metadata_commits/metadata_commits"))
            with site.timed(f"{rate} commits a second"):
                subprocess.run([program, site.config, str(rate), "10"], check=True)
        measure_failures(site, len(names))
    finally:
        site.cli("dev", "down", site.dir, check=False)
        shutil.rmtree(site.dir)


if __name__ == "__main__":
    main()
