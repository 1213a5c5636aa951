"""Nodes are lost, come back, are added and are drained, and the pool keeps its copies."""

import errno
import os
import random
from typing import Any, Callable, Iterator

from cluster import MIB, Cluster, assert_same, wait_until
from pieces import spoil_every_copy

Make = Callable[..., Cluster]


def wait_until_settled(cluster: Cluster, size: int) -> None:
    """Until both copies of that much data are in the pools' own files, and not in the logs."""

    def settled() -> bool:
        pool = cluster.status()["pool"]
        return pool["used_bytes"] >= 2 * size and pool["unsettled_bytes"] == 0

    wait_until(settled, "settling")


def keep_no_room_back(cluster: Cluster) -> None:
    cluster.config.write_text(
        cluster.config.read_text().replace("[cluster]\n", "[cluster]\nkeep_rebuild_room = false\n"))
    cluster.kill("manager0")
    cluster.start("manager0")
    cluster.wait_for_health()
    wait_until(lambda: cluster.status()["kept_back_bytes"] == 0, "the whole pool being usable")


def fill(cluster: Cluster, disk: str, mebibytes: int) -> bytes:
    """Makes a disk of random data, all of it in the pool."""
    data = random.Random(disk).randbytes(mebibytes * MIB)
    cluster.create(disk, len(data))
    cluster.write(disk, 0, data)
    cluster.cli("disk", "detach", disk)
    return data


def read_cold(cluster: Cluster, disk: str) -> bytes:
    """Through a host that has cached nothing."""
    cluster.kill("host1")
    cluster.start("host1")
    data = cluster.read(disk, host="host1")
    cluster.cli("disk", "detach", disk)
    return data


def node(cluster: Cluster, name: str) -> Any:
    return next(n for n in cluster.status()["nodes"] if n["name"] == name)


def pool_bytes(cluster: Cluster, name: str) -> int:
    return int(node(cluster, name)["pool"]["used_bytes"])


def lose(cluster: Cluster, name: str) -> None:
    cluster.kill(name)
    cluster.wait_for_member(name, up=False)


def wait_for_copies(cluster: Cluster) -> None:
    wait_until(
        lambda: cluster.status()["pool"]["degraded_bytes"] == 0,
        lambda: f"all copies: {cluster.status()['problems']}",
    )


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(
        lambda: text in str(cluster.status()["problems"]),
        lambda: f"'{text}' in {cluster.status()['problems']}",
    )


def test_a_lost_node_is_rebuilt_and_then_another_may_go(make_cluster: Make) -> None:
    cluster = make_cluster(nodes=4, repair_delay="2s")
    data = fill(cluster, "d", 96)
    lose(cluster, "node0")
    assert cluster.status()["pool"]["degraded_bytes"] > 0
    wait_for_copies(cluster)
    lose(cluster, "node1")
    assert_same(read_cold(cluster, "d"), data)


def test_a_node_that_was_away_copies_only_what_it_missed(cluster: Cluster) -> None:
    fill(cluster, "before", 64)
    lose(cluster, "node0")
    fill(cluster, "meanwhile", 16)
    cluster.start("node0")
    cluster.wait_for_health()
    assert node(cluster, "node0")["pool_device_written_bytes"] < MIB


def test_an_old_disk_and_an_empty_one_catch_up(cluster: Cluster) -> None:
    cluster.kill("node0")
    old = cluster.save("node0")
    cluster.start("node0")
    cluster.wait_for_health()
    data = fill(cluster, "d", 64)
    lose(cluster, "node0")
    cluster.restore("node0", old)
    cluster.start("node0")
    assert_same(read_cold(cluster, "d"), data)
    cluster.wait_for_health()
    lose(cluster, "node1")
    cluster.wipe("node1")
    cluster.start("node1")
    cluster.wait_for_health()
    lose(cluster, "node2")
    assert_same(read_cold(cluster, "d"), data)


def written_places(fd: int, start: int) -> Iterator[int]:
    """One in each MiB of a sparse file's data, from `start` to its end."""
    while True:
        try:
            start = os.lseek(fd, start, os.SEEK_DATA)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
            return
        end = os.lseek(fd, start, os.SEEK_HOLE)
        yield from range(start + 1000, end, MIB)
        start = end


def test_flipped_bytes_are_never_read_and_check_mends_them(cluster: Cluster) -> None:
    data = fill(cluster, "read", 48)
    fill(cluster, "unread", 48)
    wait_until_settled(cluster, 96 * MIB)
    with open(cluster.dir / "node0" / "pool", "r+b") as pool:
        for offset in written_places(pool.fileno(), 16 * MIB):
            if any(sector := os.pread(pool.fileno(), 512, offset)):
                os.pwrite(pool.fileno(), bytes([sector[0] ^ 0x10]), offset)
        os.fsync(pool.fileno())
    assert_same(read_cold(cluster, "read"), data)
    assert cluster.json("check")["mended"] > 0
    assert cluster.json("check")["mended"] == 0
    lose(cluster, "node1")
    assert_same(read_cold(cluster, "read"), data)


def test_check_reports_a_block_that_is_damaged_in_every_copy(make_cluster: Make) -> None:
    cluster = make_cluster(pool_size="64M")
    fill(cluster, "d", 1)
    wait_until_settled(cluster, MIB)
    spoil_every_copy(cluster)
    assert "damaged in every copy" in cluster.cli("check", status=1).stdout


def test_a_full_pool_stays_degraded_says_why_and_serves(make_cluster: Make) -> None:
    cluster = make_cluster(pool_size="128M", log_size="32M", repair_delay="1s")
    keep_no_room_back(cluster)
    data = fill(cluster, "d", 140)
    lose(cluster, "node0")
    wait_for_problem(cluster, "no other node has room")
    assert cluster.status()["health"] == "degraded"
    assert_same(read_cold(cluster, "d"), data)
    cluster.start("node0")
    cluster.wait_for_health()


def test_an_added_node_takes_a_share_and_a_drained_one_can_go(make_cluster: Make) -> None:
    cluster = make_cluster(pool_size="512M")
    data = fill(cluster, "d", 192)
    cluster.up(nodes=4)
    wait_until(lambda: pool_bytes(cluster, "node3") > 48 * MIB, "rebalancing")
    cluster.cli("node", "drain", "node0")
    wait_until(lambda: pool_bytes(cluster, "node0") == 0, "node0 deleting its copies")
    cluster.cli("node", "remove", "node0")
    cluster.wait_for_health()
    lose(cluster, "node1")
    assert_same(read_cold(cluster, "d"), data)


def test_disks_are_trimmed_and_cloned_while_managers_die_in_a_repair(make_cluster: Make) -> None:
    cluster = make_cluster(nodes=4, managers=2, repair_delay="1s", destage_limit="16M")
    data = bytearray(fill(cluster, "d", 96))
    cluster.cli("snapshot", "create", "d@s")
    original = bytes(data)
    lose(cluster, "node0")
    wait_for_problem(cluster, "being rebuilt")
    for step, manager in enumerate(("manager0", "manager1", "manager0")):
        cluster.kill(manager)
        client = cluster.open("d")
        client.trim(8 * MIB, step * 16 * MIB)
        client.shutdown()
        data[step * 16 * MIB:(step * 16 + 8) * MIB] = bytes(8 * MIB)
        cluster.cli("clone", "d@s", f"clone{step}")
        cluster.start(manager)
    cluster.cli("disk", "detach", "d")
    wait_for_copies(cluster)
    lose(cluster, "node1")
    assert_same(read_cold(cluster, "d"), data)
    assert_same(read_cold(cluster, "clone2"), original)


def test_three_copies_are_read_with_two_nodes_down(make_cluster: Make) -> None:
    cluster = make_cluster(nodes=5, copies=3)
    data = fill(cluster, "d", 64)
    assert cluster.status()["pool"]["used_bytes"] >= 2.5 * len(data)
    lose(cluster, "node0")
    lose(cluster, "node1")
    assert_same(read_cold(cluster, "d"), data)


def test_a_loss_is_reported_until_its_disks_are_deleted(cluster: Cluster) -> None:
    fill(cluster, "d", 96)
    cluster.kill("node0", "node1")
    for name in ("node0", "node1"):
        cluster.wipe(name)
        cluster.cli("node", "replace", name)
        cluster.start(name)
    wait_for_problem(cluster, "were all on nodes that have been wiped")
    cluster.cli("check", status=1)
    cluster.cli("disk", "rm", "d")
    wait_until(lambda: cluster.cli("check", status=None).returncode == 0, "a clean check")
    cluster.wait_for_health()
