"""One disk, or one client, does not hold up the others of its host."""

import json
import os

import nbd

from cluster import KIB, MIB, assert_same, run

BLOCK = 4 * KIB


def test_block_status_of_a_scattered_disk_comes_in_short_answers(cluster, tmp_path):
    size = 32 * MIB
    cluster.create("d", size)
    cluster.cli("snapshot", "create", "d@blank")
    client = cluster.open("d")
    expected = bytearray(size)
    for at in range(0, size // 2, 4 * BLOCK):
        expected[at : at + BLOCK] = block = os.urandom(BLOCK)
        client.pwrite(block, at)
    cluster.cli("snapshot", "create", "d@s")

    for reader in (client, cluster.open("d@s")):
        data, at = [], 0
        while at < size:
            runs = []
            reader.block_status(size - at, at, lambda _name, _at, found, _e: runs.extend(found))
            assert len(runs) // 2 < 512, "a client may want only the first"
            for length, state in zip(runs[::2], runs[1::2]):
                data += [] if state & nbd.STATE_ZERO else range(at, at + length, BLOCK)
                at += length
        assert data == list(range(0, size // 2, 4 * BLOCK))

    bitmap, runs = nbd.NBD(), []
    bitmap.add_meta_context("qemu:dirty-bitmap:blank")
    bitmap.connect_uri(cluster.uri("d@s"))
    bitmap.block_status(size, 0, lambda _name, _at, found, _e: runs.extend(found))
    assert runs[:4] == [BLOCK, 1, 3 * BLOCK, 0] and len(runs) // 2 < 512

    # QEMU asks for one run at a time, and is spared the short holes.
    runs = json.loads(run("qemu-img", "map", "-fraw", "--output=json", cluster.uri("d@s")).stdout)
    assert len(runs) < 100
    assert runs[-1]["zero"] and runs[-1]["length"] >= size // 2
    cluster.cli("disk", "export", "d@s", tmp_path / "d.raw")
    assert_same((tmp_path / "d.raw").read_bytes(), expected)


def test_disks_that_wait_for_stopped_nodes_let_the_others_destage(make_cluster):
    cluster = make_cluster(nodes=4, hosts=2, host_memory="32M")
    stuck = ["a", "b"]
    for name in stuck:
        cluster.create(name)
        # Each round is a segment of its own, so nearly always some lie on any two nodes.
        for i in range(24):
            cluster.write(name, i * MIB, os.urandom(BLOCK), "host1")
            cluster.cli("disk", "detach", name)
    cluster.create("new")
    clients = [cluster.open(name) for name in stuck]
    cluster.kill("node0", "node1")

    for client in clients:
        for i in range(24):
            client.pwrite(b"s" * 512, i * MIB)
        for i in range(16):
            client.pwrite(os.urandom(256 * KIB), 32 * MIB + i * 256 * KIB)
    cluster.write("new", 0, b"n" * BLOCK)
    cluster.cli("snapshot", "create", "new@s")
    assert cluster.read("new@s", 0, BLOCK) == b"n" * BLOCK

    cluster.start("node0", "node1")
    for name, client in zip(stuck, clients):
        client.shutdown()
        cluster.cli("disk", "detach", name)
        assert cluster.read(name, 23 * MIB, 512, "host1") == b"s" * 512
