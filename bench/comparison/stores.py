"""The storage systems that are compared. Each measurement gets a new cluster."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import time
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, ContextManager, Iterator, Sequence

from .tools import MIB, Failure, run, write_zeros

FioTarget = list[str]  # the options that aim one fio job at one disk


class Store(ABC):
    """The other methods are for use inside running()."""

    STORAGE_ROLES = ("node", "osd")  # with which those processes' names begin

    env: dict[str, str]  # names the cluster to its clients
    # For the next cluster, where the system has such things.
    written_bytes = 0  # of each pool, before the measurement
    tls = False
    confirm_reads = True

    @abstractmethod
    def running(self, storm: Sequence[str] = ()) -> ContextManager[None]:
        """Starts a cluster, sized for a storm with those options if there are any."""

    @abstractmethod
    def processes(self) -> dict[str, int]:
        """Pids, by name."""

    @abstractmethod
    def storm_command(self) -> list[str]:
        """To be followed by the storm's options."""

    @abstractmethod
    def create(self, name: str, size: int, for_clones: bool = False) -> FioTarget:
        """An empty disk."""

    @abstractmethod
    def clone(self, name: str, stem: str, count: int) -> list[FioTarget]:
        """Clones of a new snapshot of the disk."""

    @staticmethod
    def clone_names(stem: str, count: int) -> list[str]:
        return [f"{stem}-{i + 1:04}" for i in range(count)]

    def finish_writes(self, names: Sequence[str]) -> None:
        """Does whatever work the writes to those disks have left for later."""

    @abstractmethod
    def reopen(self, names: Sequence[str]) -> list[FioTarget]:
        """The same disks, with their writes finished, and attached afresh."""

    @abstractmethod
    def import_file(self, name: str, file: Path) -> None:
        """Makes a disk from a raw image."""

    @abstractmethod
    def export_file(self, name: str, file: Path) -> None:
        """Writes a disk out as a raw image."""

    @abstractmethod
    def empty_caches(self, names: Sequence[str]) -> None:
        """Afterwards those disks' data has to come from the device."""

    def restart_hosts(self) -> None:
        """Afterwards they have only what they keep on their own devices."""

    @abstractmethod
    def kill_servers(self) -> None:
        """Kills a storage process and, if the system has them, a host."""


class Millpond(Store):
    FIO_HOSTS = 8

    def __init__(
        self,
        binary: Path,
        scratch: Path,
        written_bytes: int,
        layout: Sequence[str] = (),
        client: Path | None = None,
    ) -> None:
        self.client = client or binary  # of storms
        self.layout = layout  # flags of `dev up` and their values, in place of the usual ones
        self.flags: list[str] = []  # all those of the running cluster
        self.binary = binary
        self.written_bytes = written_bytes
        self.dir = scratch / "pond"
        self.env = {"MILLPOND_CONFIG": str(self.dir / "millpond.toml")}
        self.attached = 0
        self.detached: set[str] = set()

    def cli(self, *words: object) -> str:
        return run(self.binary, *words, env=self.env)

    @contextmanager
    def running(self, storm: Sequence[str] = ()) -> Iterator[None]:
        size = ["--hosts", str(self.FIO_HOSTS), "--pool-size", "64G"]
        if storm:
            sizer = self.client if "--old" in storm else self.binary
            size = run(sizer, "bench", "size", *storm).split()
        # The peers' processes share their client's session too. Earlier versions lack the option.
        if "--one-session" in self.cli("dev", "up", "--help"):
            size += ["--one-session", "true"]
        flags = [*size, *self.layout, *["--tls", "true"] * self.tls]
        self.flags = [word for pair in dict(zip(flags[::2], flags[1::2])).items() for word in pair]
        self.dir.mkdir()
        self.detached.clear()
        try:
            self.cli("dev", "up", self.dir, *self.flags)
            self.write_pools()
            self.configure_hosts()
            self.wait_for_logs()
            yield
        finally:
            if Path(self.env["MILLPOND_CONFIG"]).exists():
                self.cli("dev", "down", self.dir)
            shutil.rmtree(self.dir)

    def wait_for_logs(self) -> None:
        """A new node writes its whole log once, which would compete with the measurement."""
        deadline = time.monotonic() + 300
        for log in self.dir.glob("node*/log"):
            while log.stat().st_blocks * 512 < log.stat().st_size * 0.99:
                if time.monotonic() > deadline:
                    raise Failure(f"{log} has not been written out")
                time.sleep(0.1)

    def write_pools(self) -> None:
        """Writes zeros over each empty pool, past its superblocks, as is done for Ceph.

        The nodes stay up: with no disks they write nothing there, and a restart makes them busy.
        """
        with ThreadPoolExecutor() as threads:
            pools = self.dir.glob("node*/pool")
            list(threads.map(lambda pool: write_zeros(pool, MIB, self.written_bytes), pools))

    def configure_hosts(self) -> None:
        if self.confirm_reads:
            return
        file = Path(self.env["MILLPOND_CONFIG"])
        file.write_text(re.sub(r"\[host\..*\n", r"\g<0>confirm_reads = false\n", file.read_text()))
        self.restart_hosts()

    def processes(self) -> dict[str, int]:
        listed: list[dict[str, Any]] = json.loads(self.cli("dev", "ps", self.dir, "--json"))
        return {process["name"]: process["pid"] for process in listed if process["pid"]}

    def storm_command(self) -> list[str]:
        return [str(self.client), "bench", "storm"]

    def host_for(self, name: str) -> str:
        self.attached += 1
        return f"host{self.attached % self.FIO_HOSTS}"

    def attach(self, name: str) -> FioTarget:
        uri = self.cli("disk", "attach", name, "--host", self.host_for(name)).strip()
        return ["--ioengine=nbd", f"--uri={uri}"]

    def create(self, name: str, size: int, for_clones: bool = False) -> FioTarget:
        self.cli("disk", "create", name, "--size", size)
        return self.attach(name)

    def clone(self, name: str, stem: str, count: int) -> list[FioTarget]:
        self.cli("disk", "detach", name)
        self.cli("snapshot", "create", f"{name}@{stem}")
        self.cli("clone", f"{name}@{stem}", stem, "--count", count)
        return [self.attach(clone) for clone in self.clone_names(stem, count)]

    def finish_writes(self, names: Sequence[str]) -> None:
        self.cli("disk", "detach", *names)

    def reopen(self, names: Sequence[str]) -> list[FioTarget]:
        self.finish_writes(names)
        self.detached.update(names)
        return [self.attach(name) for name in names]

    def import_file(self, name: str, file: Path) -> None:
        self.cli("disk", "import", name, file)

    def export_file(self, name: str, file: Path) -> None:
        self.cli("disk", "export", name, file)

    def empty_caches(self, names: Sequence[str]) -> None:
        self.finish_writes(names)
        self.cli("dev", "down", self.dir)
        self.cli("dev", "up", self.dir, *self.flags)

    def restart_hosts(self) -> None:
        for name, pid in self.processes().items():
            if name.startswith("host"):
                os.kill(pid, signal.SIGTERM)
        while any(name.startswith("host") for name in self.processes()):
            time.sleep(0.1)
        self.cli("dev", "up", self.dir)

    def kill_servers(self) -> None:
        pids = self.processes()
        for name in ("node0", "host0"):
            os.kill(pids[name], signal.SIGKILL)


class Ceph(Store):
    def __init__(self, script: Path, driver: Path, scratch: Path, osds: int, order: int) -> None:
        self.script = script
        self.driver = driver
        self.dir = scratch / "ceph"
        self.osds = osds
        self.order = order  # of the objects of images that are cloned
        self.env = {"CEPH_CONF": str(self.dir / "ceph.conf")}

    def rbd(self, *words: object) -> None:
        run("rbd", "--rbd-default-features=1", "--rbd-default-clone-format=2", *words, env=self.env)

    @contextmanager
    def running(self, storm: Sequence[str] = ()) -> Iterator[None]:
        run("bash", self.script, "up", self.dir, self.osds)
        try:
            yield
        finally:
            run("bash", self.script, "down", self.dir)

    def processes(self) -> dict[str, int]:
        lines = run("bash", self.script, "pids", self.dir).splitlines()
        return {name: int(pid) for name, pid in map(str.split, lines)}

    def storm_command(self) -> list[str]:
        watched = [f"{name.partition('.')[0]}={pid}" for name, pid in self.processes().items()]
        return [str(self.driver), "--order", str(self.order), "--watch", *watched]

    @staticmethod
    def target(name: str) -> FioTarget:
        return ["--ioengine=rbd", "--clientname=admin", "--pool=rbd", f"--rbdname={name}"]

    def create(self, name: str, size: int, for_clones: bool = False) -> FioTarget:
        # Small objects make a clone's first writes cheap. Stock ones are best for all else.
        objects = ["--object-size", str(1 << self.order)] if for_clones else []
        self.rbd("create", "--size", f"{size}B", *objects, name)
        return self.target(name)

    def clone(self, name: str, stem: str, count: int) -> list[FioTarget]:
        self.rbd("snap", "create", f"{name}@{stem}")
        clones = self.clone_names(stem, count)
        for clone in clones:
            self.rbd("clone", f"{name}@{stem}", clone)
        return self.reopen(clones)

    def reopen(self, names: Sequence[str]) -> list[FioTarget]:
        return [self.target(name) for name in names]

    def import_file(self, name: str, file: Path) -> None:
        self.rbd("import", "--no-progress", file, name)

    def export_file(self, name: str, file: Path) -> None:
        self.rbd("export", "--no-progress", name, file)

    def empty_caches(self, names: Sequence[str]) -> None:
        run("ceph", "tell", "osd.*", "cache", "drop", env=self.env)

    def kill_servers(self) -> None:
        os.kill(self.processes()["osd.0"], signal.SIGKILL)
        # With two copies, its groups would otherwise block for ten minutes.
        run("ceph", "osd", "out", 0, env=self.env)
