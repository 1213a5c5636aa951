"""Reads and writes through the log and the pool, with the clients that people use."""

import json
import os
import random
import re
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import nbd
import pytest

from cluster import GIB, KIB, MIB, Cluster, assert_same, run, wait_until
from guest import finish, start_guests


def extents(cluster: Cluster, export: str) -> list[tuple[int, int]]:
    """The offset and length of each run of data."""
    runs = json.loads(run("nbdinfo", "--map", "--json", cluster.uri(export)).stdout)
    return [(r["offset"], r["length"]) for r in runs if not r["type"] & nbd.STATE_HOLE]


def test_any_whole_number_of_sectors_reads_back_from_log_and_pool(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("sizes", "40M")
    expected = bytearray(40 * MIB)
    client = cluster.open("sizes")
    for offset, length in [
        (512, 32 * MIB),
        (0, 512),
        (3584, 1024),
        (40 * MIB - 512, 512),
        (8192, 4096),
    ]:
        expected[offset : offset + length] = data = os.urandom(length)
        client.pwrite(data, offset)
    for offset, length in [(MIB + 512, 5 * MIB), (9 * MIB + 1024, 512)]:
        expected[offset : offset + length] = bytes(length)
        client.zero(length, offset)
    assert_same(client.pread(32 * MIB, 0), expected[: 32 * MIB])
    client.shutdown()
    cluster.cli("disk", "detach", "sizes")
    assert_same(cluster.read("sizes", host="host1"), expected)


def test_zeroing_a_huge_disk_logs_no_data(cluster: Cluster) -> None:
    cluster.create("huge", "16T")
    client = cluster.open("huge")
    far = 16 * 1024 * GIB - 4096
    client.pwrite(b"x" * 4096, far)
    client.pwrite(b"y" * 4096, GIB)
    for offset in range(0, 64 * GIB, GIB):
        client.zero(GIB, offset, nbd.CMD_FLAG_FAST_ZERO)
        client.trim(GIB, 64 * GIB + offset)
    assert client.pread(4096, GIB) == bytes(4096)
    assert client.pread(4096, far) == b"x" * 4096
    assert cluster.status()["log"]["used_bytes"] < 64 * MIB


def test_a_small_log_wraps_many_times(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(log_size="16M")
    guests = start_guests(cluster, 2, "host1")
    cluster.create("bulk", "256M")
    data = os.urandom(256 * MIB)
    cluster.write("bulk", 0, data)
    assert_same(cluster.read("bulk"), data)
    finish(guests)

    cluster.cli("disk", "detach", "bulk", *(guest.disk for guest in guests))
    wait_until(lambda: cluster.status()["totals"]["destaged_bytes"] >= len(data), "the totals")
    assert cluster.json("disk", "info", "bulk")["used_bytes"] == len(data)
    assert cluster.json("check")["faults"] == []


@pytest.mark.parametrize("depth", [1, 64])
def test_a_full_log_makes_writers_wait(
    make_cluster: Callable[..., Cluster], tmp_path: Path, depth: int
) -> None:
    cluster = make_cluster(log_size="8M", destage_limit="8M")
    cluster.create("slow", "48M")
    data = os.urandom(48 * MIB)
    (tmp_path / "data").write_bytes(data)
    run("nbdcopy", "--connections=1", f"--requests={depth}", tmp_path / "data", cluster.uri("slow"))
    assert_same(cluster.read("slow"), data)


def bytes_received(pid: int) -> int:
    """On all the TCP connections that the process has open."""
    lines = run("ss", "--tcp", "--info", "--oneline", "--numeric", "--processes").stdout
    return sum(map(int, re.findall(rf"pid={pid},.* bytes_received:(\d+)", lines)))


def test_clones_that_boot_together_fetch_their_image_once(cluster: Cluster) -> None:
    image = os.urandom(16 * MIB)
    cluster.create("image", len(image))
    cluster.write("image", 0, image)
    cluster.cli("snapshot", "create", "image@s")
    cluster.cli("disk", "detach", "image")
    clones = cluster.json("clone", "image@s", "clone", "--count", 12)
    with ThreadPoolExecutor(len(clones)) as pool:
        for contents in pool.map(lambda name: cluster.read(name, host="host1"), clones):
            assert_same(contents, image)
    # On a busy machine, a slow answer makes the host ask the other copy too.
    assert len(image) <= bytes_received(cluster.processes()["host1"]["pid"]) < 2.5 * len(image)


def test_a_half_sent_write_changes_nothing_and_holds_nobody_up(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("halves", "1M")
    export = cluster.export_for("halves")
    with socket.socket(socket.AF_UNIX) as raw:
        raw.connect(cluster.socket())
        raw.recv(18, socket.MSG_WAITALL)
        # Fixed newstyle without padding, then EXPORT_NAME, then half of a WRITE of 8 KiB.
        raw.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export)) + export.encode())
        assert struct.unpack(">QH", raw.recv(10, socket.MSG_WAITALL))[0] == MIB
        raw.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 7, 0, 8192) + b"x" * 4096)
        cluster.write(export, 8192, b"y" * 512)
    assert_same(cluster.read("halves", 0, 8704), bytes(8192) + b"y" * 512)


def test_nbdinfo_sees_every_feature(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("features", "1G")
    cluster.cli("snapshot", "create", "features@s")
    info = json.loads(run("nbdinfo", "--json", cluster.uri("features")).stdout)
    export = info["exports"][0]
    assert info["protocol"] == "newstyle-fixed" and info["structured"]
    assert export["export-size"] == GIB and not export["is_read_only"]
    for feature in ("flush", "fua", "trim", "zero", "fast_zero", "multi_conn"):
        assert export[f"can_{feature}"], feature
    assert (export["block_size_minimum"], export["block_size_maximum"]) == (512, 32 * MIB)
    run("nbdinfo", "--is", "read-only", cluster.uri("features@s"))
    assert "features" not in run("nbdinfo", "--list", "--no-content", cluster.bare_uri("")).stdout
    assert "missing" in run("qemu-img", "info", cluster.bare_uri("missing"), status=1).stderr


def test_qemu_io(shared_cluster: Cluster) -> None:
    shared_cluster.create("qemu")
    script = [
        "write -P 1 0 2M",
        "write -f -P 2 100 50",
        "write -z 64k 64k",
        "discard 1M 64k",
        "flush",
        "read -P 1 0 100",
        "read -P 2 100 50",
        "read -P 1 150 1000",
        "read -P 0 64k 64k",
        "read -P 0 1M 64k",
        "read -P 0 2M 2M",
    ]
    commands = [word for line in script for word in ("-c", line)]
    result = run("qemu-io", "-f", "raw", "-d", "unmap", *commands, shared_cluster.uri("qemu"))
    assert "failed" not in result.stdout


def test_nbdcopy_and_qemu_img_copy_sparsely(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster = shared_cluster
    source = tmp_path / "source"
    with source.open("wb") as file:
        for offset in (0, 100 * MIB):
            file.seek(offset)
            file.write(os.urandom(8 * MIB))
        file.truncate(GIB)
    cluster.create("copied", "1G")
    run("nbdcopy", "--flush", "--connections=4", source, cluster.uri("copied"))
    cluster.cli("snapshot", "create", "copied@s")
    cluster.cli("clone", "copied@s", "copied-clone")

    for export in ("copied", "copied@s", "copied-clone"):
        assert extents(cluster, export) == [(0, 8 * MIB), (100 * MIB, 8 * MIB)]
        run("qemu-img", "compare", "-f", "raw", "-F", "raw", source, cluster.uri(export))
    run("nbdcopy", cluster.uri("copied-clone"), tmp_path / "back")
    run("cmp", source, tmp_path / "back")


def test_fio_verifies_concurrent_connections(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.create("fio")
    run(
        "fio",
        "--name=verify",
        "--ioengine=nbd",
        f"--uri={shared_cluster.uri('fio')}",
        "--rw=randwrite",
        "--bsrange=512-64k",
        "--iodepth=16",
        "--numjobs=4",
        "--thread",  # only one process may write a disk
        "--size=16M",
        "--offset_increment=16M",
        "--verify=crc32c",
        "--verify_fatal=1",
        cwd=tmp_path,
    )


@pytest.mark.parametrize("seed", range(3))
def test_overlapping_requests_in_flight_leave_one_writers_sectors(
    shared_cluster: Cluster, seed: int
) -> None:
    cluster, name = shared_cluster, f"overlap{seed}"
    cluster.create(name, "64K")
    client = cluster.open(name)
    chance = random.Random(seed)
    allowed = [{0} for _ in range(128)]
    cookies = []
    for fill in range(1, 200):
        first, count = chance.randrange(112), chance.randint(1, 16)
        buffer = nbd.Buffer.from_bytearray(bytearray([fill]) * (512 * count))
        cookies.append(client.aio_pwrite(buffer, 512 * first))
        for sector in range(first, first + count):
            allowed[sector] = allowed[sector] - {0} | {fill}
    while client.aio_in_flight():
        client.poll(-1)
    assert all(client.aio_command_completed(cookie) for cookie in cookies)

    recovered = client.pread(64 * KIB, 0)
    client.shutdown()
    for sector, fills in enumerate(allowed):
        assert bytes(recovered[512 * sector :][:512]) in {bytes([fill]) * 512 for fill in fills}
    cluster.cli("disk", "detach", name)
    assert_same(cluster.read(name, host="host1"), recovered)


def test_bad_requests_get_errors_and_disturb_nobody(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("strict", "1M")
    cluster.cli("snapshot", "create", "strict@s")
    client, snapshot = cluster.open("strict"), cluster.open("strict@s")
    client.set_strict_mode(0)
    snapshot.set_strict_mode(0)
    requests: list[tuple[str, Callable[[], object]]] = [
        ("EINVAL", lambda: client.pread(512, MIB)),
        ("ENOSPC", lambda: client.pwrite(b"x" * 1024, MIB - 512)),
        ("EINVAL", lambda: client.pwrite(b"x" * 100, 7)),
        ("EINVAL", lambda: client.trim(512, MIB)),
        ("EPERM", lambda: snapshot.pwrite(b"x" * 512, 0)),
        ("EPERM", lambda: snapshot.zero(512, 0)),
    ]
    for errno, request in requests:
        with pytest.raises(nbd.Error) as refusal:
            request()
        assert refusal.value.errno == errno
    assert client.pread(MIB, 0) == bytes(MIB)


def test_it_runs_without_io_uring(
    make_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("MILLPOND_IO", "epoll")
    cluster = make_cluster()
    finish(start_guests(cluster, 2))
    descriptors = Path(f"/proc/{cluster.processes()['node0']['pid']}/fd").iterdir()
    assert not any("[io_uring]" in os.path.realpath(fd) for fd in descriptors)
