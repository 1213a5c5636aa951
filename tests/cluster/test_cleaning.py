"""Space comes back, and no byte changes: clones, snapshots and a full pool."""

from __future__ import annotations

import errno
import random
from typing import Callable

import nbd
import pytest

from cluster import KIB, MIB, Cluster, assert_same, wait_until
from test_repair import keep_no_room_back

BLOCK = 4 * KIB
COPIES = 2


def used(cluster: Cluster) -> int:
    return int(cluster.status()["pool"]["used_bytes"])


def wait_for_space(cluster: Cluster, live_bytes: int) -> None:
    """The pool ends within 1.2 times its live data, and holds all of that."""
    least = live_bytes * COPIES
    wait_until(
        lambda: least <= used(cluster) <= 1.2 * least,
        lambda: f"{used(cluster)} bytes ending near {least}",
    )


class Disk:
    """A disk, and what it should hold."""

    def __init__(self, cluster: Cluster, name: str, contents: bytes, host: str = "host0") -> None:
        self.cluster, self.name, self.host = cluster, name, host
        self.contents = bytearray(contents)
        self.random = random.Random(name)

    @staticmethod
    def filled(cluster: Cluster, name: str, size: int) -> Disk:
        disk = Disk(cluster, name, random.Random(size).randbytes(size))
        cluster.create(name, size)
        cluster.write(name, 0, bytes(disk.contents))
        return disk

    def scatter(self, blocks: list[int], trim: bool = False) -> None:
        client = self.cluster.open(self.name, self.host)
        waiting = []
        for block in blocks:
            data = bytes(BLOCK) if trim else self.random.randbytes(BLOCK)
            self.contents[block * BLOCK : (block + 1) * BLOCK] = data
            at = block * BLOCK
            waiting.append(client.aio_trim(BLOCK, at) if trim else client.aio_pwrite(data, at))
            while waiting and (len(waiting) >= 32 or block == blocks[-1]):
                if client.aio_command_completed(waiting[0]):
                    waiting.pop(0)
                else:
                    client.poll(-1)
        client.shutdown()

    def some_blocks(self, share: float) -> list[int]:
        count = len(self.contents) // BLOCK
        return self.random.sample(range(count), int(count * share))

    def snapshot(self, name: str) -> Disk:
        self.cluster.cli("snapshot", "create", f"{self.name}@{name}")
        return Disk(self.cluster, f"{self.name}@{name}", self.contents, "host1")

    def clone(self, name: str, host: str = "host0") -> Disk:
        self.cluster.cli("clone", self.name, name)
        return Disk(self.cluster, name, self.contents, host)

    def destage(self) -> None:
        self.cluster.cli("disk", "detach", self.name)

    def remove(self) -> None:
        self.cluster.cli("snapshot" if "@" in self.name else "disk", "rm", self.name)

    def verify(self) -> None:
        assert_same(self.cluster.read(self.name, host=self.host), self.contents, self.name)


@pytest.mark.parametrize("attached", [False, True])
def test_overwritten_and_trimmed_blocks_are_reclaimed(cluster: Cluster, attached: bool) -> None:
    disk = Disk.filled(cluster, "a", 32 * MIB)
    disk.destage()
    disk.scatter(disk.some_blocks(0.5))
    disk.destage()
    disk.scatter(disk.some_blocks(0.5), trim=True)
    disk.destage()
    if attached:
        cluster.open("a")
    wait_for_space(cluster, 16 * MIB)
    disk.verify()
    cluster.cli("check")


def test_a_trim_leaves_snapshots_alone_and_frees_space_once_they_go(cluster: Cluster) -> None:
    disk = Disk.filled(cluster, "a", 32 * MIB)
    snapshot = disk.snapshot("s")
    disk.scatter(disk.some_blocks(0.5), trim=True)
    disk.destage()
    wait_for_space(cluster, 32 * MIB)
    snapshot.verify()

    cluster.open("a")
    snapshot.remove()
    wait_for_space(cluster, 16 * MIB)
    disk.verify()


def test_a_deleted_image_shrinks_under_its_clones_and_goes_with_the_last(cluster: Cluster) -> None:
    image = Disk.filled(cluster, "image", 16 * MIB)
    golden = image.snapshot("v1")
    clones = [golden.clone(f"c{i}", f"host{i % 2}") for i in range(3)]
    hidden = image.some_blocks(0.75)
    golden.remove()
    image.remove()
    for clone in clones:
        clone.scatter(hidden, trim=True)
        clone.destage()
        cluster.open(clone.name, clone.host).pread(BLOCK, 0)  # holds a chain that goes stale

    wait_for_space(cluster, 4 * MIB)
    for clone in clones:
        clone.verify()
    for clone in clones:
        cluster.cli("disk", "detach", "--force", clone.name)
        clone.remove()
    wait_until(lambda: used(cluster) == 0, "an empty pool")


def test_a_clone_is_reset_to_a_removed_image_until_some_of_that_is_freed(cluster: Cluster) -> None:
    image = Disk.filled(cluster, "image", 16 * MIB)
    golden = image.snapshot("v1")
    clones = [golden.clone(name) for name in ("a", "b")]
    golden.remove()
    image.remove()
    hidden = image.some_blocks(0.75)
    for clone in clones * 2:
        Disk(cluster, clone.name, image.contents).scatter(hidden, trim=True)
        clone.destage()
        cluster.cli("disk", "reset", clone.name)
        clone.verify()

    for clone in clones:
        clone.scatter(hidden, trim=True)
        clone.destage()
    wait_for_space(cluster, 4 * MIB)
    assert "may have been freed: name a snapshot" in cluster.refused("disk", "reset", "a")
    clones[0].verify()


def test_a_hundred_clones_outlive_their_image(cluster: Cluster) -> None:
    image = Disk.filled(cluster, "image", MIB)
    golden = image.snapshot("v1")
    cluster.cli("clone", golden.name, "c", "--count", 100)
    golden.remove()
    image.remove()
    names = [disk["name"] for disk in cluster.json("disk", "ls")]
    for name in names:
        Disk(cluster, name, image.contents).verify()
    cluster.cli("disk", "rm", *names[:-1])
    wait_for_space(cluster, MIB)
    Disk(cluster, names[-1], image.contents).verify()
    cluster.cli("disk", "rm", names[-1])
    wait_until(lambda: used(cluster) == 0, "an empty pool")


def test_rolling_snapshots_need_no_manual_merge(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(managers=2)
    disk = Disk.filled(cluster, "a", 8 * MIB)
    kept: list[Disk] = []
    for hour in range(150):
        disk.scatter(disk.some_blocks(1 / 32))
        kept.append(disk.snapshot(f"h{hour}"))
        if len(kept) > 24:
            kept.pop(0).remove()
    disk.destage()
    wait_for_space(cluster, 8 * MIB + 23 * 8 * MIB // 32)
    for each in [disk, *kept]:
        each.verify()
    assert cluster.json("check")["layers"] == 25


def test_a_deletion_frees_what_was_foretold(cluster: Cluster) -> None:
    disk = Disk.filled(cluster, "a", 32 * MIB)
    first = disk.snapshot("first")
    disk.scatter(list(range(0, 8192, 2)))
    second = disk.snapshot("second")
    disk.scatter(list(range(0, 8192, 8)))
    disk.destage()
    foretold = [s["exclusive_bytes"] for s in cluster.json("snapshot", "ls", "a")]
    assert foretold == [16 * MIB, 4 * MIB]
    assert cluster.json("disk", "info", "a")["exclusive_bytes"] == 4 * MIB

    wait_for_space(cluster, 52 * MIB)
    first.remove()
    wait_for_space(cluster, 36 * MIB)
    second.verify()
    disk.verify()


def test_a_rollback_frees_what_it_discards(cluster: Cluster) -> None:
    disk = Disk.filled(cluster, "a", 8 * MIB)
    snapshot = disk.snapshot("s")
    disk.scatter(disk.some_blocks(1))
    disk.destage()
    wait_for_space(cluster, 16 * MIB)
    cluster.cli("disk", "rollback", snapshot.name)
    wait_for_space(cluster, 8 * MIB)
    Disk(cluster, "a", snapshot.contents).verify()


def test_a_full_pool_is_cleaned_and_takes_writes_again(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(pool_size="64M", log_size="16M")
    keep_no_room_back(cluster)
    disk = Disk.filled(cluster, "a", 48 * MIB)
    cluster.create("hog", "1G")
    hog = cluster.open("hog")
    data, written = random.Random(1).randbytes(MIB), 0

    def write_more() -> bool:
        nonlocal written
        try:
            hog.pwrite(data, written)
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
            return False
        written += MIB
        return True

    while write_more():
        pass
    disk.verify()
    # No segment dies whole, so the space can only come from moving blocks.
    disk.scatter(disk.some_blocks(0.6), trim=True)
    full = written
    wait_until(lambda: write_more() and written >= full + 16 * MIB, "room for more writes")
    disk.verify()
    assert_same(hog.pread(MIB, written - MIB), data)


def test_a_returning_node_loses_what_was_deleted_meanwhile(cluster: Cluster) -> None:
    disk = Disk.filled(cluster, "a", 32 * MIB)
    disk.destage()
    cluster.kill("node0")
    cluster.wait_for_member("node0", up=False)
    disk.remove()
    wait_until(
        lambda: [n["pool"]["used_bytes"] for n in cluster.status()["nodes"][1:]] == [0, 0],
        "two empty nodes",
    )
    cluster.start("node0")
    cluster.wait_for_health()
    wait_until(lambda: used(cluster) == 0, "an empty pool")


def test_a_chain_of_depth_1000_reads_right_and_collapses(cluster: Cluster) -> None:
    disk = Disk.filled(cluster, "a", 8 * MIB)
    names = []
    for level in range(1000):
        disk.scatter(disk.some_blocks(1 / 1024))
        names.append(disk.snapshot(f"s{level}").name)
    disk.destage()
    disk.host = "host1"
    disk.verify()
    cluster.cli("snapshot", "rm", *names)
    wait_until(lambda: cluster.json("check")["layers"] == 1, "one layer")
    wait_for_space(cluster, 8 * MIB)
    disk.verify()
