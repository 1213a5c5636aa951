"""At the pool's limit writes are refused, nothing is lost, and everything else goes on."""

import os
import random
from pathlib import Path
from typing import Callable

import nbd
import pytest

from cluster import KIB, MIB, Cluster, assert_same, wait_until
from test_drives import is_up, name_drive
from test_repair import keep_no_room_back
from test_replace_drive import folder

SIZE = 256 * MIB


def accepted(client: nbd.NBD, data: bytes, offset: int) -> bool:
    try:
        client.pwrite(data, offset)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        return False
    return True


def fill(cluster: Cluster, disk: str, length: int, stride: int) -> bytearray:
    """Writes until it is refused, and returns what the disk must then hold."""
    expected = bytearray(cluster.read(disk))
    client = cluster.open(disk)
    generator = random.Random(1)
    for offset in range(0, SIZE, stride):
        data = generator.randbytes(length)
        if not accepted(client, data, offset):
            client.shutdown()
            return expected
        expected[offset:offset + length] = data
    raise AssertionError("the pool never filled")


# Over a snapshot, a sector takes a whole block in the pool, far more than it takes in the log.
@pytest.mark.parametrize("length,stride", [(256 * KIB, 256 * KIB), (512, 4 * KIB)])
def test_a_full_pool_refuses_writes_and_keeps_working(
    make_cluster: Callable[..., Cluster], length: int, stride: int
) -> None:
    cluster = make_cluster(log_size="64M", pool_size="64M")
    cluster.create("ballast")
    cluster.write("ballast", 0, os.urandom(24 * MIB))
    cluster.create("full", SIZE)
    if length < 4 * KIB:
        keep_no_room_back(cluster)
        cluster.write("full", 0, os.urandom(32 * MIB))
        cluster.cli("snapshot", "create", "full@before")
    expected = fill(cluster, "full", length, stride)
    assert any("pool" in str(problem) for problem in cluster.status()["problems"])

    client = cluster.open("full")
    # To zero a part of a block is to store the rest anew.
    for offset in range(512, 2 * MIB, 8 * KIB):
        client.trim(512, offset)
        expected[offset:offset + 512] = bytes(512)
    client.trim(MIB, 512)
    assert client.pread(MIB, 512) == bytes(MIB)
    client.zero(MIB, 0)
    client.trim(MIB, MIB)
    client.shutdown()
    expected[:2 * MIB] = bytes(2 * MIB)

    cluster.kill("host0", "node0")
    cluster.start("node0")
    cluster.cli("disk", "attach", "full", "--host", "host1", "--force")
    assert_same(cluster.read("full", host="host1"), expected)
    # A detach returns only once the whole log is in the pool.
    cluster.cli("disk", "detach", "full")

    cluster.cli("disk", "rm", "ballast")
    client = cluster.open("full", "host1")
    data = os.urandom(256 * KIB)
    for offset in range(SIZE - 8 * MIB, SIZE, len(data)):
        wait_until(lambda: accepted(client, data, offset), "writes resuming")
        expected[offset:offset + len(data)] = data
    client.shutdown()
    assert_same(cluster.read("full", host="host1"), expected)


def test_an_import_of_a_backup_says_that_the_pool_is_full(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(log_size="64M", pool_size="64M")
    cluster.create("d", SIZE)
    fill(cluster, "d", 256 * KIB, 256 * KIB)
    cluster.cli("snapshot", "create", "d@s")
    cluster.cli("disk", "export-diff", "d@s", tmp_path / "backup")
    assert "the pool is full" in cluster.refused("disk", "import-diff", "copy", tmp_path / "backup")


def test_a_full_pool_says_which_domains_need_a_drive(make_cluster: Callable[..., Cluster]) -> None:
    def add_drive(node: str) -> None:
        name_drive(cluster, node, "1", folder(cluster, f"added-to-{node}"))
        wait_until(lambda: is_up(cluster, f"{node}.1"), "the drive")

    def advice() -> set[str]:
        codes, problems = ("pool-nearly-full", "pool-full"), cluster.status()["problems"]
        return {each["action"].split(", or ")[-1] for each in problems if each["code"] in codes}

    cluster = make_cluster(log_size="8M", pool_size="64M", hosts=1)
    add_drive("node0")
    cluster.create("d", SIZE)
    fill(cluster, "d", 256 * KIB, 256 * KIB)
    assert wait_until(advice, "a warning") == {
        "add drives to each of failure domains node1, node2, "
        "since room is kept back to rebuild the largest"
    }
    for node in ("node1", "node2"):
        add_drive(node)
    wait_until(lambda: not advice(), "the end of the warnings")
    guest = cluster.open("d")
    wait_until(lambda: accepted(guest, os.urandom(256 * KIB), SIZE - MIB), "room for the guest")
