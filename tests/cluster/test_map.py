"""`disk map`: disks as block devices of this machine."""

import contextlib
import errno
import mmap
import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE, Popen
from typing import Iterator

import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same, run, wait_until

needs_devices = pytest.mark.skipif(
    not all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control")),
    reason="a mapping needs root, FUSE and loop devices",
)
pytestmark = needs_devices


def mapped(cluster: Cluster) -> dict[str, str]:
    """The names of this cluster's mappings, by device."""
    sockets = {cluster.dir / host["socket"] for host in cluster.settings()["host"].values()}
    listed = cluster.json("disk", "mapped")
    return {each["device"]: each["name"] for each in listed if Path(each["socket"]) in sockets}


def unmap_all(cluster: Cluster) -> None:
    for device in mapped(cluster):
        cluster.cli("disk", "unmap", device, "--force")
    shutil.rmtree(f"/run/millpond-map{cluster.dir}", ignore_errors=True)


@pytest.fixture
def pond(strict: Cluster) -> Iterator[Cluster]:
    strict.cli("disk", "resize", "d", "--size", "32M")
    yield strict
    unmap_all(strict)


def map_disk(cluster: Cluster, *words: str) -> str:
    return cluster.cli("disk", "map", *words).stdout.strip()


@contextlib.contextmanager
def opened(device: str, flags: int = os.O_RDWR) -> Iterator[int]:
    fd = os.open(device, flags)
    try:
        yield fd
    finally:
        os.close(fd)


@contextlib.contextmanager
def mounted(device: str, folder: Path) -> Iterator[Path]:
    """In a namespace of its own, since one that another test makes would keep a copy."""
    script = 'mount "$0" "$1" && echo mounted && cat && umount "$1"'
    command = ["unshare", "--mount", "sh", "-c", script, device, folder]
    with Popen(command, stdin=PIPE, stdout=PIPE) as holder:
        assert holder.stdout.readline() == b"mounted\n"
        yield Path(f"/proc/{holder.pid}/root{folder}")
    assert holder.returncode == 0


def write(device: str, data: bytes, offset: int = 0) -> None:
    with opened(device) as fd:
        os.pwrite(fd, data, offset)
        os.fsync(fd)


def server_of(cluster: Cluster) -> int:
    (client,) = cluster.json("disk", "info", "d")["clients"]
    assert client["program"] == "millpond-map"
    return int(client["pid"])


def test_what_was_flushed_outlasts_the_death_of_every_process(pond: Cluster) -> None:
    data = random.Random(1).randbytes(9 * MIB)
    with opened(map_disk(pond, "d")) as fd, mmap.mmap(fd, MIB) as memory:
        server = server_of(pond)
        os.pwrite(fd, data[MIB:], MIB)
        os.fdatasync(fd)
        memory[:] = data[:MIB]  # as swtpm writes
        memory.flush()
        os.kill(server, signal.SIGKILL)
        pond.kill_all()
    pond.up()

    assert_same(Path(map_disk(pond, "d")).read_bytes(), data + bytes(23 * MIB))
    assert list(mapped(pond).values()) == ["d"]


def test_a_flush_waits_for_the_host_and_a_file_system_sees_no_error(
    pond: Cluster, tmp_path: Path
) -> None:
    device, folder = map_disk(pond, "d"), tmp_path / "mounted"
    folder.mkdir()
    run("mkfs.ext4", "-q", device)
    files: dict[str, bytes] = {}
    rounds, stop = [0], threading.Event()

    def work(root: Path) -> None:
        while not stop.is_set():
            file = root / str(rounds[0] % 16)
            files[file.name] = os.urandom(MIB // 2)
            file.touch()
            write(str(file), files[file.name])
            rounds[0] += 1

    with mounted(device, folder) as root, ThreadPoolExecutor() as threads:
        worker = threads.submit(work, root)
        try:
            for number in (signal.SIGKILL, signal.SIGTERM):
                pond.kill("host0", number=number)
                before = rounds[0]
                refusal = pond.cli("disk", "unmap", "d", status=None).stderr
                time.sleep(1)
                meanwhile = rounds[0] - before
                pond.start("host0")
                assert meanwhile <= 1, "a flush returned while the host was down"
                assert "is mounted" in refusal
                wait_until(lambda: rounds[0] > before + 20 or worker.done(), "more writes")
        finally:
            stop.set()
        worker.result(PATIENCE)
    pond.cli("disk", "unmap", "d")

    pond.cli("snapshot", "create", "d@s")
    device = map_disk(pond, "d@s", "--host", "host1")
    assert run("blockdev", "--getro", device).stdout == "1\n"
    run("e2fsck", "-fn", device)
    run("debugfs", "-R", f"rdump / {folder}", device)
    for name, contents in files.items():
        assert_same((folder / name).read_bytes(), contents, name)


def test_it_is_the_disks_one_writer_until_it_is_unmapped_or_cut_off(pond: Cluster) -> None:
    with ThreadPoolExecutor() as threads:
        (device,) = set(threads.map(lambda _: map_disk(pond, "d"), range(4)))
    write(device, b"a" * 512)
    assert "millpond-map" in pond.refused("disk", "rm", "d")
    assert "in use on host0" in pond.refused("disk", "map", "d", "--host", "host1")

    pond.cli("disk", "detach", "d", "--force")
    with pytest.raises(OSError) as failure:
        write(device, b"b" * 4096)
    assert failure.value.errno == errno.EIO

    device = map_disk(pond, "d")
    assert Path(device).read_bytes()[:513] == b"a" * 512 + b"\0"
    with opened(device):
        assert "still open" in pond.cli("disk", "unmap", device, status=3).stderr
    wait_until(lambda: not pond.json("disk", "info", "d")["connected"], "the mapping's end")
    assert "not mapped" in pond.refused("disk", "unmap", "d")
    pond.cli("disk", "rm", "d")
    assert str(pond.dir) not in Path("/proc/self/mounts").read_text()


def test_it_discards_grows_and_follows_a_migration(pond: Cluster) -> None:
    source = map_disk(pond, "d")
    write(source, b"a" * 3 * MIB)
    run("blkdiscard", "--force", "--offset", 512, "--length", MIB - 512, "--zeroout", source)
    run("blkdiscard", "--force", "--offset", MIB, "--length", MIB, source)
    pond.cli("disk", "resize", "d", "--size", "9G")
    pond.cli("disk", "disconnect", "d")
    assert map_disk(pond, "d") == source
    run("blkdiscard", "--force", "--offset", 3 * MIB, source)
    write(source, b"b" * MIB, 40 * MIB)

    # A URI needs neither the configuration nor a manager's leave.
    uri = pond.cli("disk", "migrate", "d", "--to", "host1").stdout.strip()
    destination = run(MILLPOND, "disk", "map", uri, env={}).stdout.strip()
    write(destination, b"c" * MIB, 3 * MIB)
    with pytest.raises(OSError):
        write(source, b"d" * MIB, 3 * MIB)
    run(MILLPOND, "disk", "unmap", uri, env={})
    pond.cli("disk", "unmap", source)
    assert "attachment has ended" in pond.refused("disk", "map", uri)
    assert "not of the form" in pond.refused("disk", "map", "nbd+unix:///d")
    assert mapped(pond) == {}
    start = b"a" * 512 + bytes(2 * MIB - 512) + b"a" * MIB + b"c" * MIB
    assert_same(pond.read("d", 0, 41 * MIB), start + bytes(36 * MIB) + b"b" * MIB)


def test_force_fails_the_requests_that_wait_for_a_dead_host(pond: Cluster) -> None:
    with opened(map_disk(pond, "d"), os.O_RDWR | os.O_SYNC) as fd, ThreadPoolExecutor() as threads:
        pond.kill("host0")
        waiting = threads.submit(os.write, fd, bytes(4096))
        pond.cli("disk", "unmap", "d", "--force")
        with pytest.raises(OSError):
            waiting.result(PATIENCE)
    wait_until(lambda: not mapped(pond), "the device going")


def test_a_snapshots_name_maps_the_snapshot_that_has_it_now(pond: Cluster) -> None:
    pond.create("twin", "4M")
    for disk in ("d", "twin"):
        pond.write(disk, 0, disk[0].encode() * 4096)
    pond.cli("snapshot", "create", "d@night", "twin@night")
    first = map_disk(pond, "d@night")
    assert map_disk(pond, "d@night") == first
    pond.cli("disk", "rename", "d", "former")
    pond.cli("disk", "rename", "twin", "d")
    second = map_disk(pond, "d@night")
    for device, byte in ((first, b"d"), (second, b"t")):
        with opened(device, os.O_RDONLY) as fd:
            assert os.pread(fd, 4096, 0) == byte * 4096
    assert "name the device" in pond.refused("disk", "unmap", "d@night")
    pond.cli("disk", "unmap", first)
    assert mapped(pond) == {second: "d@night"}
    pond.cli("disk", "unmap", "d@night")
