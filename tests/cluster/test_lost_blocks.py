"""A block that is bad on every copy costs its own bytes, and nothing more."""

import nbd
import pytest

from cluster import KIB, MIB

BLOCK = 4 * KIB
DOOMED = b"doomed block " + bytes(range(243)) + b"x" * (BLOCK - 256)


def spoil_every_copy(cluster):
    spoiled = 0
    for pool in cluster.dir.glob("node*/pool*"):
        with open(pool, "r+b") as file:
            at = file.read().find(DOOMED)
            if at >= 0:
                file.seek(at + 2000)
                file.write(b"y")
                spoiled += 1
    assert spoiled == 2


def expect_lost(client, length, offset):
    with pytest.raises(nbd.Error) as failure:
        client.pread(length, offset)
    assert failure.value.errno == "EIO"


def test_a_write_to_a_part_of_it_is_kept_and_the_rest_stays_an_error(make_cluster):
    cluster = make_cluster(pool_size="64M", log_size="32M")
    cluster.create("d", MIB)
    client = cluster.open("d")
    client.pwrite(b"a" * BLOCK + DOOMED + b"c" * BLOCK, 0)
    client.shutdown()
    cluster.cli("disk", "detach", "d")
    spoil_every_copy(cluster)

    client = cluster.open("d", "host1")
    client.pwrite(b"w" * 512, BLOCK)
    client.pwrite(b"e" * 512, 0)
    for _ in range(2):  # from the log, and then from the pool
        assert client.pread(BLOCK + 512, 0) == b"e" * 512 + b"a" * (BLOCK - 512) + b"w" * 512
        expect_lost(client, 512, BLOCK + 512)
        expect_lost(client, BLOCK, BLOCK)
        assert client.pread(BLOCK, 2 * BLOCK) == b"c" * BLOCK
        client.shutdown()
        cluster.cli("disk", "detach", "d")
        client = cluster.open("d", "host1")

    client.pwrite(b"r" * (BLOCK - 512), BLOCK + 512)
    assert client.pread(2 * BLOCK, BLOCK) == b"w" * 512 + b"r" * (BLOCK - 512) + b"c" * BLOCK
    client.shutdown()
    cluster.cli("disk", "detach", "d")
    client = cluster.open("d", "host0")
    assert client.pread(BLOCK, BLOCK) == b"w" * 512 + b"r" * (BLOCK - 512)
    client.shutdown()
    cluster.cli("disk", "rm", "d")
