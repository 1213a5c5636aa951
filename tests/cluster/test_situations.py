"""Situations in which operators of other stores have had trouble, each under running guests."""

import math
import os
import time
from typing import Callable

from cluster import GIB, KIB, MIB, Cluster, assert_same, wait_until
from guest import Guest, advance, finish, start_guests
from test_data_path import bytes_received
from test_repair import fill, keep_no_room_back, lose, read_cold, wait_for_copies, wait_for_problem

Make = Callable[..., Cluster]


def test_a_clones_first_read_costs_the_same_for_any_size_of_image(cluster: Cluster) -> None:
    data, fetched = os.urandom(4 * KIB), []
    for name, size in (("small", GIB), ("large", 1024 * GIB)):
        cluster.create(name, size)
        client = cluster.open(name)
        for offset in range(0, size, size // 1024):
            client.pwrite(data, offset)
        client.shutdown()
        cluster.cli("snapshot", "create", f"{name}@s")
        cluster.cli("disk", "detach", name)
        cluster.cli("clone", f"{name}@s", f"{name}-clone")
        host = cluster.processes()["host1"]["pid"]
        before = bytes_received(host)
        assert cluster.read(f"{name}-clone", size // 2, len(data), "host1") == data
        fetched.append(bytes_received(host) - before)
    assert max(fetched) < 256 * KIB


def test_snapshots_go_under_saturating_writes(make_cluster: Make) -> None:
    cluster = make_cluster(log_size="16M", destage_limit="8M")
    guests = start_guests(cluster, 4)
    names = []
    for number in range(4):
        for guest in guests:
            names.append(f"{guest.disk}@s{number}")
            cluster.cli("snapshot", "create", names[-1])
        advance(guests)
    cluster.cli("snapshot", "rm", *names)

    def merged() -> bool:
        advance(guests)
        return bool(cluster.json("check")["layers"] == len(guests))

    wait_until(merged, "one layer for each disk")
    finish(guests)


def test_unequal_nodes_that_are_nearly_full_outlive_the_largest(make_cluster: Make) -> None:
    cluster = make_cluster(pool_size="96M", log_size="32M", repair_delay="1s")
    cluster.up(nodes=4, pool_size="192M")
    assert len({node["pool"]["capacity_bytes"] for node in cluster.status()["nodes"]}) == 2
    keep_no_room_back(cluster)
    data = fill(cluster, "d", 170)
    lose(cluster, "node3")
    wait_for_problem(cluster, "no other node has room")
    assert cluster.status()["health"] == "degraded"
    assert_same(read_cold(cluster, "d"), data)


def test_repairing_a_hundred_disks_moves_none_of_them(make_cluster: Make) -> None:
    cluster = make_cluster(nodes=4, repair_delay="1s")
    cluster.create("image", MIB)
    cluster.cli("snapshot", "create", "image@s")
    data = os.urandom(MIB)
    clients = {}
    for number, name in enumerate(cluster.json("clone", "image@s", "desk", "--count", 100)):
        clients[name] = cluster.open(name, f"host{number % 2}")
        clients[name].pwrite(data, 0)
    guests = start_guests(cluster, 1)
    owners = [disk["owner"] for disk in cluster.json("disk", "ls")]
    lose(cluster, "node0")
    wait_for_copies(cluster)
    # A takeover would have closed these connections.
    for name, client in clients.items():
        assert_same(client.pread(MIB, 0), data, name)
    assert [disk["owner"] for disk in cluster.json("disk", "ls")] == owners
    advance(guests)
    finish(guests)


def test_guests_carry_on_while_etcd_has_no_quorum(make_cluster: Make) -> None:
    cluster = make_cluster(etcd=3, log_size="32M")
    # The logs hold about 950 requests of each. Unchecked, the guests could fill them before those
    # that must succeed were counted.
    guests = start_guests(cluster, 2, most=200)
    for guest in guests:
        guest.most += 200
    cluster.kill("etcd0", "etcd1")
    advance(guests)
    for guest in guests:
        guest.most = math.inf
    assert "etcd" in cluster.refused("disk", "create", "new", "--size", "1M")
    cluster.start("etcd0", "etcd1")
    cluster.wait_for_health()
    advance(guests)
    finish(guests)


def test_a_hog_is_limited_and_freed_while_it_runs(shared_cluster: Cluster) -> None:
    hog, victim = start_guests(shared_cluster, 2, "host1")
    shared_cluster.cli("disk", "limit", hog.disk, "--iops", 20)
    began, before = time.monotonic(), hog.requests
    victim.advance(2000)
    hog.advance(40)
    # With a second's burst.
    assert hog.requests - before <= 20 * (time.monotonic() - began + 1) + 2
    shared_cluster.cli("disk", "limit", hog.disk, "--iops", 0)
    hog.advance(3000)
    finish([hog, victim])


def test_a_disk_grows_under_io(shared_cluster: Cluster) -> None:
    shared_cluster.create("grows", 8 * MIB)
    guest = Guest(shared_cluster, "grows")
    for size in range(9 * MIB, 13 * MIB, MIB):
        guest.advance()
        shared_cluster.cli("disk", "resize", "grows", "--size", size)
        assert_same(shared_cluster.read("grows", size - MIB), bytes(MIB))
        shared_cluster.write("grows", size - MIB, b"n" * MIB)
    guest.advance()
    guest.stop()
    guest.check(shared_cluster.read("grows", 0, 8 * MIB))
    assert_same(shared_cluster.read("grows", 8 * MIB), b"n" * 4 * MIB)
