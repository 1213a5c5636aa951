"""Vitastor, wherever it is installed: two copies, and every write durable."""

from __future__ import annotations

import ctypes
import fcntl
import json
import os
import resource
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator, Sequence

from .stores import FioTarget, Store
from .tools import GIB, MIB, Failure, run, write_zeros

NODES = 3  # of the Millpond beside it
OSD_BYTES = 64 * GIB  # sparse. A clone's first write to an object takes all 128 KiB of it.
# The month's 4 KiB writes each take an object: up to 2 GiB for a desktop, in both copies.
OSD_BYTES_FOR_AN_OLD_DESKTOP = GIB
GROUPS = 96
PATIENCE_SECONDS = 60
PIDFD_GETFD = 438  # the system call's number, on every architecture
# See journal/beside-vitastor.md and journal/vitastor-set-up.md.
SETTINGS = {
    "osd_network": "127.0.0.1/32",
    "use_rdma": False,
    "immediate_commit": "all",
    "min_zerocopy_send_size": -1,
}
CHECKSUMS = ["--data_csum_type", "crc32c"]
DURABLE = ["--disable_data_fsync", "1", "--data_io", "directsync"]


def installed(name: str) -> Path:
    """A file under the `lib` that is beside the folder of vitastor-osd."""
    osd = shutil.which("vitastor-osd")
    if osd is None:
        raise Failure("vitastor-osd is not on the PATH")
    lib = Path(osd).resolve().parents[1] / "lib"
    for file in (*lib.glob(name), *lib.glob(f"*/{name}")):
        return file
    raise Failure(f"{lib} has no {name}")


def free_url() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"http://127.0.0.1:{listener.getsockname()[1]}"


def transfer_inline(pid: int, file: Path) -> None:
    """Marks a process's file as one that never waits, so that io_uring uses no worker thread.

    A drive's transfers need none, and Millpond does without them for files in memory.
    """
    links = Path(f"/proc/{pid}/fd").iterdir()
    number = next(int(link.name) for link in links if link.resolve() == file.resolve())
    with ExitStack() as stack:
        stack.callback(os.close, process := os.pidfd_open(pid))
        if (copy := ctypes.CDLL(None).syscall(PIDFD_GETFD, process, number, 0)) < 0:
            raise Failure(f"the descriptor of {file} is out of reach: run this as root")
        stack.callback(os.close, copy)
        fcntl.fcntl(copy, fcntl.F_SETFL, fcntl.fcntl(copy, fcntl.F_GETFL) | os.O_NONBLOCK)


class Vitastor(Store):
    def __init__(
        self, scratch: Path, written_bytes: int, osds: int, driver: Path | None = None
    ) -> None:
        self.osds = osds
        self.settings = dict(SETTINGS)
        self.driver = driver  # of storms
        self.written_bytes = written_bytes  # for each of Millpond's nodes, before the start
        self.dir = scratch / "vitastor"
        self.config = self.dir / "vitastor.conf"
        self.env = {}
        self.children: dict[str, subprocess.Popen[bytes]] = {}

    def cli(self, *words: object) -> str:
        return run("vitastor-cli", "--config_path", self.config, *words)

    @contextmanager
    def running(self, storm: Sequence[str] = ()) -> Iterator[None]:
        monitor = installed("mon/mon-main.js")
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.dir.mkdir()
        flags = dict(flag.partition("=")[::2] for flag in storm)
        old_desktops = int(flags.get("--desktops", 0)) if "--old" in flags else 0
        size = OSD_BYTES + old_desktops * OSD_BYTES_FOR_AN_OLD_DESKTOP
        with ExitStack() as stack:
            stack.callback(shutil.rmtree, self.dir)
            stack.callback(self.stop)
            url = free_url()
            tls = self.make_certificates() if self.tls else {}
            self.config.write_text(json.dumps({"etcd_address": url, **self.settings, **tls}))
            self.start_etcd(url)
            with ThreadPoolExecutor() as threads:
                list(threads.map(self.start_osd, range(1, self.osds + 1), [size] * self.osds))
            self.start("monitor", "node", monitor, "--config_path", self.config)
            self.create_pool()
            if run("stat", "--file-system", "--format=%T", self.dir).strip() == "tmpfs":
                for file in self.dir.glob("osd*[0-9]"):
                    transfer_inline(self.children[file.name].pid, file)
            yield

    def make_certificates(self) -> dict[str, object]:
        """By default it would encrypt only the headers of messages."""
        for name in ("osd", "client"):
            files = ["-keyout", self.dir / f"{name}.key", "-out", self.dir / f"{name}.crt"]
            subject = ["-subj", f"/CN={name}"]
            run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *subject, *files)
        paths = {"osd_cert": "osd.crt", "osd_pkey": "osd.key", "osd_ca": "osd.crt"}
        paths |= {"cert": "client.crt", "pkey": "client.key", "client_ca": "client.crt"}
        settings: dict[str, object] = {"use_perms": False, "proto_checksums": "gcm"}
        return settings | {key: str(self.dir / file) for key, file in paths.items()}

    def start(self, name: str, *command: object) -> None:
        with (self.dir / f"{name}.log").open("w") as log:
            self.children[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def stop(self) -> None:
        for child in self.children.values():
            child.kill()
        while self.children:
            self.children.popitem()[1].wait()

    def start_etcd(self, url: str) -> None:
        urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
        limits = ["--max-txn-ops=100000", "--max-request-bytes=104857600"]
        place = [f"--data-dir={self.dir}/etcd", f"--listen-peer-urls={free_url()}"]
        self.start("etcd", "etcd", *urls, *limits, *place)

    def start_osd(self, number: int, size: int) -> None:
        file = self.dir / f"osd{number}"
        run("truncate", "--size", size, file)
        layout = run("vitastor-disk", "simple-offsets", file, "--format", "options", *CHECKSUMS)
        words = layout.split()
        data_bytes = round(self.written_bytes * NODES / self.osds / MIB) * MIB
        write_zeros(file, 0, int(words[words.index("--data_offset") + 1]) + data_bytes)
        identity = ["--osd_num", number, "--config_path", self.config]
        self.start(f"osd{number}", "vitastor-osd", *identity, *words, *CHECKSUMS, *DURABLE)

    def create_pool(self) -> None:
        self.wait_for("osd_up", self.osds)
        self.cli("create-pool", "pool", "-s", 2, "-n", GROUPS, "--failure_domain", "osd")
        self.wait_for("pg_states", {"active": GROUPS})

    def wait_for(self, figure: str, wanted: object) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (found := json.loads(self.cli("status", "--json")).get(figure)) != wanted:
            self.processes()
            if time.monotonic() > deadline:
                raise Failure(f"Vitastor's {figure} is still {found}")
            time.sleep(0.2)

    def processes(self) -> dict[str, int]:
        for name, child in self.children.items():
            if child.poll() is not None:
                raise Failure(f"{name} ended: {(self.dir / f'{name}.log').read_text()[-1000:]}")
        return {name: child.pid for name, child in self.children.items()}

    def storm_command(self) -> list[str]:
        watched = [f"{name.rstrip('0123456789')}={pid}" for name, pid in self.processes().items()]
        return [str(self.driver), "--config", str(self.config), "--watch", *watched]

    def reopen(self, names: Sequence[str]) -> list[FioTarget]:
        engine = [f"--ioengine={installed('libfio_vitastor.so')}", f"--conf={self.config}"]
        # Without `direct` the client could acknowledge writes from its memory.
        return [[*engine, "--direct=1", f"--image={name}"] for name in names]

    def create(self, name: str, size: int, for_clones: bool = False) -> FioTarget:
        # Reads of an encrypted clone never end: the client rejects the length of each reply.
        self.cli("create", "--size", size, *([] if for_clones else ["--enc-key", "random"]), name)
        return self.reopen([name])[0]

    def clone(self, name: str, stem: str, count: int) -> list[FioTarget]:
        self.cli("snap-create", f"{name}@{stem}")
        clones = self.clone_names(stem, count)
        for clone in clones:
            self.cli("create", "--parent", f"{name}@{stem}", clone)
        return self.reopen(clones)

    def import_file(self, name: str, file: Path) -> None:
        self.create(name, file.stat().st_size)
        self.cli("dd", f"if={file}", f"oimg={name}", "iodepth=16")

    def export_file(self, name: str, file: Path) -> None:
        self.cli("dd", f"iimg={name}", f"of={file}", "iodepth=16")

    def empty_caches(self, names: Sequence[str]) -> None:
        """It has none."""

    def kill_servers(self) -> None:
        osd = self.children.pop("osd1")
        osd.kill()
        osd.wait()
