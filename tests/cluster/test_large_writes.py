"""A stream of large writes, which goes straight to the pool."""

import random

from cluster import KIB, MIB, Cluster, assert_same, wait_until
from guest import stream

SIZE = 96 * MIB


def logged_bytes(cluster: Cluster) -> int:
    return sum(node["log_device_written_bytes"] for node in cluster.status()["nodes"])


def test_a_stream_outlives_its_host_and_a_node(cluster: Cluster) -> None:
    dice = random.Random(1)
    expected = bytearray(SIZE)
    cluster.create("disk", SIZE)
    client = cluster.open("disk")

    def stream_goes_straight() -> bool:
        expected[:] = dice.randbytes(SIZE)
        for _ in range(200):
            hole = dice.randrange(0, SIZE - 64 * KIB, 4 * KIB)
            expected[hole : hole + 12 * KIB] = bytes(12 * KIB)
        before = logged_bytes(cluster)
        # One write of this length is a deep queue, however slowly it is sent.
        stream(client, bytes(expected), length=4 * MIB, depth=2)
        return logged_bytes(cluster) - before < SIZE

    # Late writes go through the log, until the host has learnt how slow this machine is.
    wait_until(stream_goes_straight, "a stream that spares the logs")
    # Over parts of blocks that only pointers name, as yet.
    for offset in range(SIZE - 2 * MIB + 512, SIZE, 300 * KIB):
        expected[offset : offset + 5 * KIB] = patch = dice.randbytes(5 * KIB)
        client.pwrite(patch, offset)
    assert_same(client.pread(4 * MIB - 512, SIZE - 4 * MIB + 512), expected[512 - 4 * MIB :])

    cluster.kill("host0", "node0")
    wait_until(lambda: cluster.owner("disk") == "host1", "the takeover")
    assert_same(cluster.read("disk", host="host1"), expected)
    cluster.start("node0")
    cluster.cli("disk", "detach", "disk")
    cluster.wait_for_health("ok")
    cluster.cli("check")
