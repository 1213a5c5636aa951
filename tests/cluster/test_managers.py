"""Managers and etcd fail; guests and operators carry on."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from cluster import MIB, Cluster, assert_same, wait_until
from recovery import back_up, go_back_to

MakeCluster = Callable[..., Cluster]


def disk_names(cluster: Cluster) -> set[str]:
    return {disk["name"] for disk in cluster.json("disk", "ls")}


def exercise(cluster: Cluster, name: str) -> None:
    """A little of everything that needs the metadata."""
    data = os.urandom(MIB)
    cluster.create(name)
    cluster.write(name, 0, data)
    cluster.cli("snapshot", "create", f"{name}@s")
    cluster.cli("clone", f"{name}@s", f"{name}-copy")
    assert_same(cluster.read(f"{name}-copy", 0, MIB, host="host1"), data)
    cluster.cli("disk", "detach", name)
    cluster.cli("disk", "rm", f"{name}-copy")


def test_any_one_manager_serves_alone(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(managers=2)
    cluster.kill("manager0")
    exercise(cluster, "a")
    cluster.start("manager0")
    cluster.freeze("manager1")
    exercise(cluster, "b")
    cluster.thaw("manager1")
    cluster.wait_for_health("ok")
    assert disk_names(cluster) == {"a", "b"}


def sync_once(path: Path) -> None:
    with path.open("ab", buffering=0) as file:
        file.write(bytes(4096))
        os.fsync(file.fileno())


def test_commands_take_effect_once_while_managers_are_killed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(managers=2)
    cluster.create("golden")
    cluster.cli("snapshot", "create", "golden@v1")

    answered = threading.Event()

    def command(*words: object) -> None:
        cluster.cli(*words)
        answered.set()

    def administer() -> int:
        # However quick the commands are, they meet a good number of kills.
        i = 0
        while i < 6 or kills < 10:
            command("clone", "golden@v1", f"lab{i}", "--count", 300)
            command("disk", "attach", f"lab{i}-0001")
            command("snapshot", "create", f"lab{i}-0001@s")
            command("disk", "rename", f"lab{i}-0002", f"renamed{i}")
            command("disk", "rm", f"lab{i}-0003")
            i += 1
        return i

    kills = met = 0
    with ThreadPoolExecutor() as pool:
        work = pool.submit(administer)
        while not work.done():
            cluster.kill(f"manager{kills % 2}")
            cluster.start(f"manager{kills % 2}")
            kills += 1
            met += 1
            # On a slow drive no commit fits between two kills. So after a command's tenth, each
            # life is eight of this drive's syncs longer than the last, which on a quick one is
            # nothing. ShortLivedManagers judges how few syncs are enough.
            for _ in range(8 * (met - 10)):
                if not answered.is_set():
                    sync_once(cluster.dir / "pace")
            if answered.is_set():
                answered.clear()
                met = 0
        rounds = range(work.result())
    expected = {f"lab{i}-{n:04}" for i in rounds for n in (1, *range(4, 301))}
    assert disk_names(cluster) == expected | {f"renamed{i}" for i in rounds} | {"golden"}


def test_disks_move_when_a_host_and_a_manager_freeze_together(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(managers=2)
    contents = {f"d{i}": os.urandom(64 * 1024) for i in range(6)}
    for name, data in contents.items():
        cluster.create(name)
        cluster.write(name, 0, data)
    cluster.freeze("host0", "manager0")
    wait_until(lambda: all(d["owner"] == "host1" for d in cluster.json("disk", "ls")), "the moves")
    for name, data in contents.items():
        assert_same(cluster.read(name, 0, len(data), host="host1"), data, name)
    cluster.thaw("host0", "manager0")


def test_everything_works_with_a_minority_of_etcd_down(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(etcd=3)
    for i in range(3):  # so one of them is the leader
        cluster.kill(f"etcd{i}")
        exercise(cluster, f"d{i}")
        cluster.start(f"etcd{i}")
    cluster.freeze("etcd0")
    exercise(cluster, "frozen")
    cluster.thaw("etcd0")


def test_attached_disks_carry_on_without_etcd_or_managers(cluster: Cluster) -> None:
    cluster.create("a")
    client = cluster.open("a")
    data = os.urandom(4 * MIB)

    cluster.kill("etcd0")
    client.pwrite(data[:2 * MIB], 0)
    assert "etcd" in cluster.refused("disk", "create", "b", "--size", "1M")
    status = cluster.status()
    assert status["health"] == "degraded" and "etcd" in str(status["problems"])

    cluster.kill("manager0", "node0")
    client.pwrite(data[2 * MIB:], 2 * MIB)
    assert_same(client.pread(len(data), 0), data)

    cluster.start("manager0", "node0", "etcd0")
    cluster.wait_for_health("ok")
    assert cluster.owner("a") == "host0"
    assert_same(client.pread(len(data), 0), data)
    exercise(cluster, "b")


def test_a_manager_that_never_reached_etcd_gives_no_empty_list(cluster: Cluster) -> None:
    cluster.kill("etcd0", "manager0")
    cluster.start("manager0")
    assert "etcd does not answer" in cluster.refused("host", "ls")
    status = cluster.cli("status").stdout
    assert "knows no node or host" in status and "0 of 0" not in status


def test_a_host_that_was_removed_while_frozen_joins_again(cluster: Cluster) -> None:
    def hosts_up() -> set[str]:
        return {host["name"] for host in cluster.json("host", "ls") if host["up"]}

    cluster.freeze("host1")
    wait_until(lambda: "host1" not in hosts_up(), "host1 being down")
    cluster.cli("host", "remove", "host1")
    cluster.thaw("host1")
    wait_until(lambda: "host1" in hosts_up(), "host1 joining again")
    exercise(cluster, "a")


def test_a_restored_backup_serves_with_deletion_stopped(cluster: Cluster, tmp_path: Path) -> None:
    old, new = os.urandom(MIB), os.urandom(MIB)
    cluster.create("a")
    cluster.write("a", 0, old)
    cluster.cli("snapshot", "create", "a@s")
    cluster.cli("disk", "detach", "a")
    backup = tmp_path / "backup.db"
    back_up(cluster, backup)
    cluster.write("a", 0, os.urandom(MIB))
    cluster.cli("disk", "detach", "a")
    cluster.create("later")

    go_back_to(cluster, backup)
    assert "back in time" in str(cluster.status()["problems"])
    assert disk_names(cluster) == {"a"}
    assert_same(cluster.read("a@s", 0, MIB), old)
    # These segments would have had the names of those written after the backup.
    cluster.write("a", 0, new)
    cluster.cli("disk", "detach", "a")
    assert_same(cluster.read("a", 0, MIB, host="host1"), new)
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")
