#!/usr/bin/python3
"""Times backups to a MinIO on this machine, and restores from it. $MILLPOND names the program.

  backups.py disk      one large disk: all of it, and then changes of two sizes
  backups.py clones    an image and its clones, each with a MiB of its own; and then with no change
  backups.py tenant    a tenant's calls to the API, when each of its clones has a point
  backups.py server    the server's own speed, with large and with small objects
  backups.py storm     a storm beside a backup that lasts throughout

With --ceph, the first two time `rbd export-diff` and `import-diff`. Those go to and from files in
$TMPDIR, and neither compress nor encrypt. Half of each block of the data is random."""

import argparse
import contextlib
import functools
import importlib
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterable

from scratch_cluster import KIB, MIB, Cluster, scratch_cluster
from api import Api
from s3 import Server

BLOCK = 4 * KIB
AT_ONCE = 24
Writes = Iterable[tuple[int, bytes]]


def data(length: int) -> bytes:
    return b"".join(random.randbytes(BLOCK // 2).ljust(BLOCK, b"x") for _ in range(length // BLOCK))


def filling(size: int) -> Writes:
    pieces = [data(4 * MIB) for _ in range(7)]
    return ((at, pieces[at % len(pieces)]) for at in range(0, size, 4 * MIB))


def scattered(size: int, total: int, piece: int) -> Writes:
    return ((random.randrange(0, size, piece), data(piece)) for _ in range(total // piece))


def timed(what: str, work: Callable[..., Any], *arguments: object) -> None:
    began = time.monotonic()
    work(*arguments)
    print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)


def for_each(work: Callable[[str], Any], names: list[str], at_once: int = AT_ONCE) -> None:
    with ThreadPoolExecutor(at_once) as pool:
        list(pool.map(work, names))


class Millpond:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.create = cluster.create

    def write(self, name: str, writes: Writes) -> None:
        client = self.cluster.open(name)
        for offset, piece in writes:
            client.pwrite(piece, offset)
        client.shutdown()

    def snapshot(self, names: list[str], snapshot: str) -> None:
        self.cluster.cli("disk", "detach", *names)
        self.cluster.cli("snapshot", "create-each", snapshot, *names)

    def clone(self, image: str, count: int) -> list[str]:
        return list(self.cluster.json("clone", image, "desk", "--count", count))

    def back_up(self, names: list[str], snapshot: str, base: str = "") -> None:
        self.cluster.cli("backup", "create", *(f"{name}@{snapshot}" for name in names))

    def remove(self, names: list[str], snapshots: list[str]) -> None:
        for snapshot in snapshots:
            self.cluster.cli("snapshot", "rm-each", snapshot, *names)
        self.cluster.cli("disk", "rm", *names)

    def restore(self, first: str, clones: list[str]) -> None:
        self.cluster.cli("backup", "restore", *(["--all"] if clones else [f"{first}@0", "copy"]))


class Ceph:
    """Images have the stock features, with object-map and fast-diff."""

    def __init__(self, folder: Path) -> None:
        rados = importlib.import_module("rados")
        self.folder, self.library = folder, importlib.import_module("rbd")
        os.environ["CEPH_CONF"] = str(folder / "ceph" / "ceph.conf")
        self.cluster = rados.Rados(conffile=os.environ["CEPH_CONF"])
        self.cluster.conf_set("rbd_default_clone_format", "2")
        self.cluster.connect()
        self.pool = self.cluster.open_ioctx("rbd")

    def rbd(self, *words: object) -> None:
        flags = ["--rbd-default-features=61", "--rbd-default-clone-format=2"]
        subprocess.run(["rbd", *flags, *map(str, words)], check=True, cwd=self.folder)

    def create(self, name: str, size: int) -> None:
        self.library.RBD().create(self.pool, name, size, old_format=False, features=61)

    def write(self, name: str, writes: Writes) -> None:
        with self.library.Image(self.pool, name) as image, ThreadPoolExecutor(8) as pool:
            for each in [pool.submit(image.write, piece, offset) for offset, piece in writes]:
                each.result()

    def snapshot(self, names: list[str], snapshot: str) -> None:
        def take(name: str) -> None:
            with self.library.Image(self.pool, name) as image:
                image.create_snap(snapshot)

        for_each(take, names, 10 * AT_ONCE)  # each waits a second for the monitor

    def clone(self, image: str, count: int, stem: str = "desk") -> list[str]:
        names = [f"{stem}-{number:04}" for number in range(1, count + 1)]
        clone = self.library.RBD().clone
        for_each(lambda name: clone(self.pool, *image.split("@"), self.pool, name), names)
        return names

    def back_up(self, names: list[str], snapshot: str, base: str = "") -> None:
        words = ["export-diff", "--no-progress", *(["--from-snap", base] if base else [])]
        for_each(lambda name: self.rbd(*words, f"{name}@{snapshot}", f"{name}.{snapshot}"), names)

    def remove(self, names: list[str], snapshots: list[str]) -> None:
        """Its restores take other names."""

    def restore(self, first: str, clones: list[str]) -> None:
        self.create("copy", MIB)
        self.rbd("import-diff", "--no-progress", f"{first}.0", "copy")
        self.clone("copy@0", len(clones), "copy-desk")
        for_each(lambda n: self.rbd("import-diff", "--no-progress", f"{n}.0", f"copy-{n}"), clones)


def time_disk(store: Any, size: int) -> None:
    store.create("large", size)
    store.write("large", filling(size))
    store.snapshot(["large"], "0")
    timed(f"back up {size // MIB} MiB", store.back_up, ["large"], "0")
    for number, (total, piece) in enumerate([(MIB, BLOCK), (64 * MIB, 16 * KIB)]):
        store.write("large", scattered(size, total, piece))
        store.snapshot(["large"], str(number + 1))
        what = f"back up {total // MIB} MiB of changes of {piece // KIB} KiB"
        timed(what, store.back_up, ["large"], str(number + 1), str(number))
    timed(f"restore {size // MIB} MiB", store.restore, "large", [])


def time_clones(store: Any, count: int, size: int = 256 * MIB) -> None:
    store.create("image", size)
    store.write("image", filling(size))
    store.snapshot(["image"], "0")
    names = store.clone("image@0", count)
    # Within one of Ceph's objects, since it copies each that a clone writes to.
    own = [(at, data(64 * KIB)) for at in range(0, 4 * MIB, 256 * KIB)]
    for_each(lambda name: store.write(name, own), names)
    for snapshot in "01":
        store.snapshot(names, snapshot)
    timed(f"back up an image and {count} clones", store.back_up, ["image", *names], "0")
    timed(f"back up {count} unchanged clones", store.back_up, names, "1", "0")
    store.remove([*names, "image"], ["0", "1"])
    timed(f"restore an image and {count} clones", store.restore, "image", names)


def time_tenant(cluster: Cluster, count: int) -> None:
    def restore(point: str, name: str) -> None:
        timed("  POST restores", lambda: api.post("restores", point=point, name=name))
        while not (job := api.get(f"restores/{name}"))["ended"]:
            time.sleep(0.05)
        assert job["state"] == "done", job

    api = Api.operator(cluster).new_tenant("acme")
    cluster.create("acme:image", MIB)
    cluster.write("acme:image", 0, data(MIB))
    cluster.cli("snapshot", "create", "acme:image@0")
    for first in range(0, count, 4000):
        cluster.cli("clone", "acme:image@0", f"acme:d{first}", "--count", min(count - first, 4000))
    began = time.monotonic()
    api.post("bulk/back-up", prefix="d")
    while api.get("backup-jobs", limit=1)["items"]:
        time.sleep(2)
    print(f"back up {count} clones: {time.monotonic() - began:.0f} s")
    timed("a page of 1,000 points", api.get, "restore-points")
    timed("all pages", api.names, "restore-points")
    timed("one disk's points", lambda: api.get("restore-points", disk="d0-0002"))
    (point,) = api.names("restore-points", disk="d0-0001")
    timed("restore a copy", restore, point, "copy")
    api.delete("disks/d0-0001")
    timed("restore a removed disk", restore, point, "d0-0001")
    timed("GET restores", api.get, "restores")
    timed("GET the tenant", api.get, "")
    timed("backup rm of one disk", cluster.cli, "backup", "rm", "acme:d0-0002", "--all")


def time_server(server: Server, size: int, count: int) -> None:
    place, file = f"{server.endpoint}/{server.new_bucket().name}", server.folder / "object"
    curl = ["curl", "--disable", "--no-progress-meter", "--fail", "--noproxy", "*", "--parallel"]
    curl += ["--parallel-immediate", "--parallel-max", "8", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    curl += ["--user", f"{server.access_key}:{server.secret_key}"]
    curl += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]

    def run(*words: str) -> None:
        subprocess.run([*curl, *words], check=True, stdout=subprocess.DEVNULL)

    for length, number in ((4 * MIB, size // 2 // (4 * MIB)), (MIB // 2, count)):
        file.write_bytes(os.urandom(length))
        urls, what = f"{place}/{length}-[1-{number}]", f"{number} objects of {length // KIB} KiB"
        timed(f"put {what}", run, "--upload-file", str(file), urls)
        timed(f"get {what}", run, urls)


def time_storm(store: Millpond, size: int, with_backup: bool, flags: list[str]) -> None:
    """The point is removed whenever it is whole, so the storm meets a backup at full speed."""
    cluster = store.cluster
    store.create("large", size)
    store.write("large", filling(size))
    store.snapshot(["large"], "0")
    with ThreadPoolExecutor(1) as pool:
        storm = pool.submit(cluster.json, "bench", "storm", *flags)
        while not storm.done():
            if not cluster.json("backup", "jobs") and with_backup:
                cluster.cli("backup", "rm", "large", "--all", status=None)
                cluster.cli("backup", "create", "large@0", "--no-wait")
            time.sleep(0.3)
    for kind in ("reads", "writes"):
        print(f"p99 of {kind}: {storm.result()['tally']['latencies'][kind]['p99_ms']:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("what", choices=["disk", "clones", "tenant", "server", "storm"])
    parser.add_argument("--mib", type=int, default=4096)
    parser.add_argument("--clones", type=int, default=2000)
    parser.add_argument("--no-backup", action="store_true", help="beside the storm")
    parser.add_argument("--storm", default="--desktops=120 --seconds=15 --images=2 --seed=1")
    parser.add_argument("--on-managers", action="store_true", help="hosts keep their credentials")
    parser.add_argument("--ceph", metavar="SCRIPT", help="as for bench/compare")
    given = parser.parse_args()
    size = given.mib * MIB
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        store: Any
        if given.ceph:
            signal.signal(signal.SIGTERM, signal.default_int_handler)
            ceph = functools.partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
            stack.callback(ceph, ["bash", given.ceph, "down", folder / "ceph"])
            ceph(["bash", given.ceph, "up", folder / "ceph", "3"])
            store = Ceph(folder)
            stack.callback(store.cluster.shutdown)
        else:
            server = Server(folder)
            stack.callback(server.stop)
            server.start()
            if given.what == "server":
                return time_server(server, size, given.clones)
            cluster = stack.enter_context(scratch_cluster())
            cluster.up(hosts=4, pool_size="8G", log_size="512M")
            server.new_bucket().configure(cluster.config)
            if not given.on_managers:
                text = cluster.config.read_text()
                cluster.config.write_text(re.sub(r"credential_file = .*\n", "", text))
            cluster.down()
            cluster.up()
            store = Millpond(cluster)
        if given.what == "disk":
            time_disk(store, size)
        elif given.what == "clones":
            time_clones(store, given.clones)
        elif given.what == "tenant":
            time_tenant(cluster, given.clones)
        else:
            time_storm(store, size, not given.no_backup, given.storm.split())


if __name__ == "__main__":
    main()
