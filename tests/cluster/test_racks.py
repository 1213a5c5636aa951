"""Failure domains of several machines: third copies of images, and maintenance."""

import random
import time
from typing import Callable

import pytest

from cluster import MIB, Cluster, assert_same, wait_until

IMAGE = random.Random(1).randbytes(64 * MIB)
RACKS = [[f"node{rack}", f"node{rack + 3}"] for rack in range(3)]


def copies_of_image(cluster: Cluster) -> list[int]:
    return [image["copies"] for image in cluster.json("image", "ls")]


@pytest.fixture
def site(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Three racks of two nodes, and an image with three clones."""
    cluster = make_cluster(nodes=6, repair_delay="2s", host_cache="0")
    cluster.put_in_racks(len(RACKS))
    cluster.create("golden", len(IMAGE))
    cluster.write("golden", 0, IMAGE)
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("disk", "detach", "golden")
    cluster.cli("clone", "golden@v1", "desk", "--count", 3)
    cluster.attach("desk-0001")
    wait_until(lambda: copies_of_image(cluster) == [3], "the third copy")
    return cluster


def test_desktops_outlive_two_nodes_that_had_their_image(site: Cluster) -> None:
    assert "1 of 1 with a third copy" in site.cli("status").stdout
    site.cli("disk", "detach", "desk-0001")
    used = {node["name"]: node["pool"]["used_bytes"] for node in site.json("node", "ls")}
    lost = [max(rack, key=used.__getitem__) for rack in RACKS[:2]]
    site.kill(*lost)
    for name in lost:
        site.wait_for_member(name, up=False)
        site.cli("node", "remove", name, "--force")
    assert_same(site.read("desk-0002", host="host1"), IMAGE)
    wait_until(lambda: copies_of_image(site) == [3], "three copies again")
    site.wait_for_health("ok")
    site.cli("check")

    site.cli("disk", "detach", "desk-0002")
    site.restart_host("host1")
    site.kill(*(name for name in RACKS[1] + RACKS[2] if name not in lost))
    assert_same(site.read("golden@v1", host="host1"), IMAGE, "the copy that was made again")


def test_a_rack_is_taken_out_and_brought_back(site: Cluster) -> None:
    assert "rack9" in site.refused("node", "away", "--domain", "rack9")
    site.cli("node", "away", "--domain", "rack0")
    assert "2 of 2 nodes in rack0, for maintenance" in site.cli("status").stdout
    assert "no copy" in site.refused("node", "away", "--domain", "rack1")
    assert [node["name"] for node in site.json("node", "ls") if node["away_until"]] == RACKS[0]
    rebuilt = site.log("manager0").count(" replaces ")
    site.kill(*RACKS[0])
    site.write("desk-0001", 0, IMAGE[MIB : 2 * MIB])
    time.sleep(5)
    assert "out of reach for maintenance" in site.cli("status").stdout
    assert copies_of_image(site) == [2]
    site.start(*RACKS[0])
    site.wait_for_health("ok")
    assert site.log("manager0").count(" replaces ") == rebuilt
    assert "maintenance" not in site.cli("status").stdout
    assert copies_of_image(site) == [3]
    site.cli("node", "away", "--domain", "rack1")
    site.kill(*RACKS[1])
    assert_same(site.read("desk-0001", host="host1"), IMAGE[MIB : 2 * MIB] + IMAGE[MIB:])
