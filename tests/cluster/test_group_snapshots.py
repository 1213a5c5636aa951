"""Snapshots of several disks at one instant."""

import threading
from typing import Callable, Iterator

import pytest

from cluster import PATIENCE, Cluster, wait_until

DISKS = {"a": "host0", "b": "host1", "c": "host0"}


class Counter(threading.Thread):
    """Writes each number to every disk in turn, so no disk is ever ahead of an earlier one."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster, self.number, self.stopping = cluster, 0, False
        for disk in DISKS:
            cluster.create(disk)
        self._clients = [cluster.open(disk, host) for disk, host in DISKS.items()]
        self.start()

    def run(self) -> None:
        while not self.stopping:
            for client in self._clients:
                client.pwrite((self.number + 1).to_bytes(512, "little"), 0)
            self.number += 1

    def advance(self) -> None:
        goal = self.number + 20
        wait_until(lambda: self.number >= goal, "writes")

    def check(self, snapshot: str, least: int) -> None:
        a, b, c = (
            int.from_bytes(self.cluster.read(f"{disk}@{snapshot}", 0, 512), "little")
            for disk in DISKS
        )
        assert c + 1 >= a >= b >= c >= least


@pytest.fixture
def counter(make_cluster: Callable[..., Cluster]) -> Iterator[Counter]:
    made = Counter(make_cluster())
    yield made
    assert made.is_alive()
    made.stopping = True
    made.join(PATIENCE)


def group(snapshot: str) -> list[str]:
    return ["snapshot", "create", *(f"{disk}@{snapshot}" for disk in DISKS)]


def snapshots(cluster: Cluster, disk: str) -> list[str]:
    return [each["name"] for each in cluster.json("snapshot", "ls", disk)]


def test_disks_on_different_hosts_are_cut_at_one_instant(counter: Counter) -> None:
    for number in range(30):
        least = counter.number
        counter.cluster.cli(*group(f"s{number}"))
        counter.check(f"s{number}", least)


def test_a_manager_that_dies_leaves_whole_groups_and_running_guests(counter: Counter) -> None:
    cluster = counter.cluster
    stop = threading.Event()

    def take(worker: int) -> None:
        for number in range(10_000):
            if stop.is_set():
                return
            cluster.cli(*group(f"s{worker}-{number}"), status=None)

    takers = [threading.Thread(target=take, args=[worker]) for worker in range(3)]
    for taker in takers:
        taker.start()
    try:
        for _ in range(3):
            goal = len(snapshots(cluster, "a")) + 5
            wait_until(lambda: len(snapshots(cluster, "a")) >= goal, "snapshots")
            cluster.kill("manager0")
            counter.advance()
            cluster.start("manager0")
    finally:
        stop.set()
        for taker in takers:
            taker.join()
    taken = snapshots(cluster, "a")
    assert taken == snapshots(cluster, "b") == snapshots(cluster, "c")
    for snapshot in taken:
        counter.check(snapshot, 0)


def test_a_refused_group_takes_nothing(counter: Counter) -> None:
    cluster = counter.cluster
    cluster.create("idle")
    cluster.cli("snapshot", "create", "b@s", "idle@s")
    assert "b@s exists" in cluster.refused(*group("s"))
    assert "no disk named" in cluster.refused(*group("t"), "none@t")
    assert "named twice" in cluster.refused(*group("t"), "a@u")
    assert "1 to 24" in cluster.refused("snapshot", "create", *(f"d{n}@t" for n in range(25)))
    assert [snapshots(cluster, disk) for disk in (*DISKS, "idle")] == [[], ["s"], [], ["s"]]
    counter.advance()
