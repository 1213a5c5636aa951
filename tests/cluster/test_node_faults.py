"""Storage nodes die or freeze under load."""

import os
from typing import Callable

import nbd
import pytest

from cluster import MIB, Cluster, assert_same, wait_until
from guest import advance, finish, start_guests


@pytest.mark.parametrize(
    "fault, cure", [(Cluster.kill, Cluster.start), (Cluster.freeze, Cluster.thaw)]
)
def test_each_node_in_turn_fails_no_request(
    make_cluster: Callable[..., Cluster], fault: Callable[..., None], cure: Callable[..., None]
) -> None:
    cluster = make_cluster(log_size="16M")
    guests = start_guests(cluster, 2) + start_guests(cluster, 2, "host1")
    for node in cluster.processes("node"):
        fault(cluster, node)
        advance(guests)
        cluster.wait_for_member(node, up=False)
        status = cluster.status()
        assert status["health"] == "degraded" and node in str(status["problems"])
        advance(guests)
        cure(cluster, node)
        cluster.wait_for_health("ok")
    finish(guests)
    cluster.cli("check")


@pytest.mark.parametrize("node", ["node0", "node1", "node2"])
def test_any_one_node_can_be_missing_from_a_cold_read(cluster: Cluster, node: str) -> None:
    data = os.urandom(32 * MIB)
    cluster.create("cold", len(data))
    cluster.write("cold", 0, data)
    cluster.cli("disk", "detach", "cold")
    cluster.freeze(node)
    assert_same(cluster.read("cold", host="host1"), data)


@pytest.mark.parametrize(
    "fault, cure", [(Cluster.kill, Cluster.start), (Cluster.freeze, Cluster.thaw)]
)
def test_a_write_waits_for_a_second_node(
    cluster: Cluster, fault: Callable[..., None], cure: Callable[..., None]
) -> None:
    cluster.create("disk", "4K")
    client = cluster.open("disk")
    client.pwrite(b"a" * 4096, 0)
    fault(cluster, "node0", "node1")
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 4096)), 0)
    cluster.wait_for_health("unavailable")
    client.poll(3000)
    assert not client.aio_command_completed(cookie)

    cure(cluster, "node1")
    wait_until(lambda: client.poll(100) >= 0 and client.aio_command_completed(cookie), "the write")
    cure(cluster, "node0")
    assert client.pread(4096, 0) == b"b" * 4096


def test_three_copies_outlive_two_nodes_and_the_host(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(copies=3, nodes=5)
    guests = start_guests(cluster, 4)
    cluster.kill("host0", "node0", "node3")
    for guest in guests:
        guest.stop()
        wait_until(lambda: cluster.owner(guest.disk) == "host1", "the takeover")
        guest.check(cluster.read(guest.disk, host="host1"))


def test_only_an_operator_accepts_a_loss(cluster: Cluster) -> None:
    cluster.create("lost", "4K")
    export = cluster.attach("lost")
    cluster.open(export).pwrite(b"a" * 4096, 0)
    cluster.kill("host0", "node0", "node1", "node2")
    for node in ("node0", "node1", "node2"):
        cluster.wipe(node)
        cluster.cli("node", "replace", node)
    cluster.start("node0", "node1", "node2")
    wait_until(lambda: cluster.json("disk", "info", "lost")["loss"], "the loss being noticed")
    assert "accept-loss" in cluster.refused_attach("lost", "host1")
    cluster.start("host0")
    with pytest.raises(nbd.Error):
        cluster.open(export)
    assert "accept-loss" in cluster.cli("status").stdout

    cluster.cli("disk", "accept-loss", "lost")
    with pytest.raises(nbd.Error):
        cluster.open(export)
    assert cluster.read(cluster.attach("lost", "host1", "--token"), host="host1") == bytes(4096)
