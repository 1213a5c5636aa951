"""Old metadata, from a backup or a folder, in a cluster that has lived on since."""

import base64
import json
import os
import shutil
import struct
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from signal import SIGTERM
from typing import Callable

import pytest

from cluster import MIB, Cluster, assert_same, wait_until
from recovery import (awaits_recovery, back_up, go_back_to, lose_all_metadata,
                      start_with_new_credentials)


class OpenBug(AssertionError):
    """The one failure that a test of an open bug may have."""


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise OpenBug(otherwise)


def start(cluster: Cluster) -> None:
    """Every role, without waiting for a health that may not come."""
    cluster.start(*cluster.processes("etcd"), *cluster.processes("manager"))
    cluster.start(*cluster.processes("node"), *cluster.processes("host"))


restore = go_back_to


def fill(cluster: Cluster, disk: str, data: bytes, offset: int = 0) -> None:
    cluster.write(disk, offset, data)
    cluster.cli("disk", "detach", disk)


def churn(cluster: Cluster, disk: str, size: int) -> None:
    """Writes that are small enough to go through the logs."""
    client = cluster.open(disk)
    for at in range(0, size, 65536):
        client.pwrite(os.urandom(65536), at)
    client.shutdown()


def is_whole_or_down(cluster: Cluster, disk: str, data: bytes) -> bool:
    if cluster.cli("disk", "attach", disk, "--host", "host0", status=None).returncode == 0:
        return cluster.read(disk, 0, len(data)) == data
    return bool(wait_until(lambda: cluster.json("disk", "info", disk)["loss"], "the loss"))


def used_bytes(cluster: Cluster, part: str) -> dict[str, int]:
    return {node["name"]: node[part]["used_bytes"] for node in cluster.status()["nodes"]}


def present_revision(cluster: Cluster) -> int:
    return int(json.loads(cluster.etcdctl("get", "any", "-wjson"))["header"]["revision"])


def remembered(cluster: Cluster, node: str) -> tuple[int, ...]:
    """The revision and the leap: see docs/dev/formats/pool.md."""
    with open(cluster.dir / node / "pool", "rb") as pool:
        return struct.unpack("<8xq16xI", os.pread(pool.fileno(), 36, 2 * 4096))


def copy_of_etcd(cluster: Cluster) -> Path:
    cluster.freeze("etcd0")
    copy = cluster.save("etcd0")
    cluster.thaw("etcd0")
    return copy


def wait_for_nodes_to_see_etcd(cluster: Cluster) -> None:
    revision = present_revision(cluster)
    wait_until(lambda: remembered(cluster, "node0")[0] >= revision, "a node seeing that")


def is_alarmed(cluster: Cluster) -> bool:
    return "has gone back in time" in str(cluster.status()["problems"])


def test_groups_that_moved_since_the_backup_are_found(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(nodes=2, hosts=1)
    data = os.urandom(16 * MIB)
    cluster.create("a")
    fill(cluster, "a", data)
    back_up(cluster, tmp_path / "backup")
    cluster.up(nodes=4)
    for node in ("node0", "node1"):
        cluster.cli("node", "drain", node)

    def is_drained() -> bool:
        used = used_bytes(cluster, "pool")
        return max(used["node0"], used["node1"]) < MIB

    wait_until(is_drained, "the first two nodes dropping their copies")
    lose_all_metadata(cluster)
    cluster.start("etcd0", *cluster.processes("manager"), "node0", "node1", "node2")
    cluster.cli("metadata", "recover", "--from", tmp_path / "backup")
    cluster.cli("resume-deletion")
    # One that comes only now must not drop what the records do not give it.
    start_with_new_credentials(cluster)
    cluster.wait_for_health("ok")
    assert_same(cluster.read("a"), data.ljust(64 * MIB, b"\0"))
    cluster.cli("check")
    wait_until(
        lambda: sum(used_bytes(cluster, "pool").values()) < 2.5 * len(data),
        "two copies of each group",
    )


def test_a_disk_whose_logged_writes_were_released_stays_down(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1, log_size="16M")
    cluster.create("a")
    cluster.create("busy")
    fill(cluster, "a", b"o" * 4096)
    cluster.write("a", 0, b"n" * 4096)
    back_up(cluster, tmp_path / "backup")
    cluster.cli("disk", "detach", "a")
    churn(cluster, "busy", 48 * MIB)

    go_back_to(cluster, tmp_path / "backup")
    wait_until(lambda: cluster.json("disk", "info", "a")["loss"], "the loss being named")
    assert "accept-loss" in cluster.refused_attach("a")
    cluster.cli("disk", "accept-loss", "a")
    cluster.open("a")


def test_logs_that_were_replaced_since_the_backup_vouch_for_nothing(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("a")
    cluster.write("a", 0, b"n" * 4096)
    back_up(cluster, tmp_path / "backup")
    cluster.cli("disk", "detach", "a")
    for node in cluster.processes("node"):
        cluster.kill(node, number=SIGTERM)
        (cluster.dir / node / "log").unlink()
        cluster.cli("node", "replace", node)
        cluster.start(node)
        cluster.wait_for_health("ok")

    go_back_to(cluster, tmp_path / "backup")
    assert is_whole_or_down(cluster, "a", b"n" * 4096)


@pytest.mark.parametrize("is_marked", [True, False], ids=["marked", "at once"])
def test_a_log_that_was_put_back_does_not_vouch_after_a_restore(
    make_cluster: Callable[..., Cluster], tmp_path: Path, is_marked: bool
) -> None:
    cluster = make_cluster(nodes=2, hosts=1, log_size="16M")
    cluster.create("a")
    cluster.create("busy")
    cluster.write("a", 0, b"o" * 4096)
    cluster.freeze("node0")
    old = cluster.save("node0")
    cluster.thaw("node0")
    cluster.write("a", 0, b"n" * 4096)

    def has_mark() -> bool:
        found = json.loads(cluster.etcdctl("get", "millpond/marks/host0", "-wjson")).get("kvs")
        # The record ends with the number of the last write.
        return bool(found) and base64.b64decode(found[0]["value"]).endswith(b"\x18\x02")

    if is_marked:
        wait_until(has_mark, "the second write's mark")
    cluster.freeze("host0")
    back_up(cluster, tmp_path / "backup")
    cluster.thaw("host0")
    cluster.cli("disk", "detach", "a")
    churn(cluster, "busy", 48 * MIB)
    cluster.down()
    cluster.restore("node0", old)

    go_back_to(cluster, tmp_path / "backup")
    assert is_whole_or_down(cluster, "a", b"n" * 4096)


def test_logged_writes_come_back_up_to_the_restored_size(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create("a", "4M")
    cluster.write("a", 0, b"b" * 4096)
    back_up(cluster, tmp_path / "backup")
    cluster.cli("disk", "resize", "a", "--size", "8M")
    cluster.write("a", 6 * MIB, b"l" * 4096)

    go_back_to(cluster, tmp_path / "backup")
    cluster.cli("disk", "resize", "a", "--size", "8M")
    assert_same(cluster.read("a"), (b"b" * 4096).ljust(8 * MIB, b"\0"))


def test_a_snapshot_after_a_restore_has_an_identity_of_its_own(
    cluster: Cluster, tmp_path: Path
) -> None:
    def next_identity() -> str:
        cluster.cli("snapshot", "create", "a@next")
        return str(cluster.json("snapshot", "ls", "a")[0]["identity"])

    cluster.create("a")
    back_up(cluster, tmp_path / "backup")
    before = next_identity()
    go_back_to(cluster, tmp_path / "backup")
    assert next_identity() != before


def test_a_second_restore_leaps_past_the_first(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("a")
    back_up(cluster, tmp_path / "backup")
    leaps = [0]
    for _ in range(3):
        go_back_to(cluster, tmp_path / "backup")
        revision = present_revision(cluster)
        wait_until(lambda: remembered(cluster, "node0")[1] > leaps[-1], "a later leap")
        wait_until(lambda: remembered(cluster, "node0")[0] >= revision, "a node seeing that")
        leaps.append(remembered(cluster, "node0")[1])
    assert cluster.status()["health"] == "degraded"


def test_the_logs_are_empty_after_a_restore(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """They would keep the records of a disk that the backup lacks, if those came back."""
    cluster = make_cluster(hosts=1, log_size="32M")
    back_up(cluster, tmp_path / "backup")
    cluster.create("later")
    churn(cluster, "later", 8 * MIB)
    cluster.cli("disk", "detach", "later")
    cluster.down()
    go_back_to(cluster, tmp_path / "backup")
    used = used_bytes(cluster, "log")
    assert max(used.values()) < 4 * MIB


def test_a_folder_that_was_put_back_serves_no_disk_unasked(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("a")
    fill(cluster, "a", b"1" * MIB)
    old = copy_of_etcd(cluster)
    fill(cluster, "a", b"2" * MIB)
    cluster.create("later")
    fill(cluster, "later", b"3" * MIB)
    wait_for_nodes_to_see_etcd(cluster)
    cluster.down()
    newest = cluster.save("etcd0")
    cluster.restore("etcd0", old)

    start(cluster)
    wait_until(lambda: is_alarmed(cluster), "the alarm")
    assert cluster.status()["health"] == "unavailable"
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(cluster.read, "a", 0, MIB)
        wait([reading], timeout=2)
        cluster.down()
    assert reading.exception() is not None
    cluster.restore("etcd0", newest)
    for copy in (old, newest):
        shutil.rmtree(copy)
    start(cluster)
    assert cluster.read("a", 0, MIB) == b"2" * MIB
    assert cluster.read("later", 0, MIB) == b"3" * MIB
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("frozen", [1, 3])
def test_a_folder_that_lacks_only_the_last_moment_is_noticed(
    make_cluster: Callable[..., Cluster], frozen: int
) -> None:
    """Or else the command has not claimed success."""
    cluster = make_cluster(hosts=1)
    cluster.freeze(*list(cluster.processes("node"))[:frozen])
    old = copy_of_etcd(cluster)
    if frozen == 3:
        left_open = cluster.cli("disk", "create", "last", "--size=1M", status=3)
        assert "too few nodes" in left_open.stderr
        cluster.cli("node", "remove", "--force", "node0")
        return
    cluster.create("last")
    cluster.kill_all()
    cluster.restore("etcd0", old)
    start(cluster)
    wait_until(lambda: is_alarmed(cluster) or cluster.status()["health"] == "ok", "a verdict")
    assert is_alarmed(cluster), "a disk has gone, and health is ok"


def test_logged_writes_outlast_a_start_with_an_old_folder(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("a")
    old = copy_of_etcd(cluster)
    churn(cluster, "a", 2 * MIB)
    data = cluster.read("a", 0, 2 * MIB)
    wait_for_nodes_to_see_etcd(cluster)
    cluster.kill_all()
    newest = cluster.save("etcd0")
    cluster.restore("etcd0", old)
    start(cluster)
    wait_until(lambda: is_alarmed(cluster), "the alarm")

    cluster.down()
    cluster.restore("etcd0", newest)
    start(cluster)
    assert_same(cluster.read("a", 0, 2 * MIB), data)


@pytest.mark.parametrize("is_in_the_copy", [True, False])
def test_an_owner_that_the_old_metadata_lacks_loses_nothing(
    make_cluster: Callable[..., Cluster], is_in_the_copy: bool
) -> None:
    cluster = make_cluster(hosts=1)
    if is_in_the_copy:
        cluster.create("a")
    old = copy_of_etcd(cluster)
    if not is_in_the_copy:
        cluster.create("a")
    guest = cluster.open("a")
    guest.pwrite(b"1" * 4096, 0)
    wait_for_nodes_to_see_etcd(cluster)
    cluster.kill("etcd0")
    cluster.restore("etcd0", old)
    cluster.start("etcd0")
    wait_until(lambda: is_alarmed(cluster), "the alarm")

    guest.pwrite(b"2" * 4096, 4096)
    cluster.cli("metadata", "recover")
    cluster.cli("snapshot", "create", "a@s")
    assert cluster.read("a@s", 0, 8192) == b"1" * 4096 + b"2" * 4096
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("stopped", ["all", "etcd"])
def test_a_folder_from_before_deletion_resumed_is_not_taken_for_a_restore(
    make_cluster: Callable[..., Cluster], tmp_path: Path, stopped: str
) -> None:
    cluster = make_cluster(hosts=1)
    back_up(cluster, tmp_path / "backup")
    go_back_to(cluster, tmp_path / "backup")
    old = copy_of_etcd(cluster)
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")
    cluster.create("a")
    wait_for_nodes_to_see_etcd(cluster)
    cluster.kill(*cluster.processes(None if stopped == "all" else stopped))
    cluster.restore("etcd0", old)
    if stopped == "all":
        start(cluster)
    else:
        cluster.start("etcd0")
    wait_until(lambda: is_alarmed(cluster), "the alarm", timeout=30)


def test_a_folder_of_an_earlier_restore_is_not_taken_for_a_new_one(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("a")
    back_up(cluster, tmp_path / "first")
    go_back_to(cluster, tmp_path / "first")
    old = copy_of_etcd(cluster)
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")
    fill(cluster, "a", b"n" * 4096)
    back_up(cluster, tmp_path / "second")
    go_back_to(cluster, tmp_path / "second")
    assert not is_alarmed(cluster)
    assert cluster.read("a", 0, 4096) == b"n" * 4096

    cluster.kill_all()
    cluster.restore("etcd0", old)
    start(cluster)
    wait_until(lambda: awaits_recovery(cluster), "the alarm", timeout=30)
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(cluster.read, "a", 0, 4096)
        assert not wait([reading], timeout=2).done
        cluster.cli("metadata", "recover")
    assert reading.result() == b"n" * 4096
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")
